# A stream's `DUMP` can crash a newer Redis or Valkey (open)

**Found by** a model testing clients.

**Showed** Redis 8.8 and Valkey 9.1 restored a dump with a string of exactly 16,378 bytes, and crashed when it was read.

**Cause** Servers store two sizes of string in two ways, and `DUMP` writes the older.

**Tried** No encoding that both kinds read was found, since a string of that size has only one. Refusing the `DUMP` would also end copies between Harbor's clusters, and to older servers.

**Test** `test_a_newer_server_reads_a_dump_of_a_size_on_which_servers_disagree` is an expected failure.
