# A stream's `DUMP` could crash a newer Redis or Valkey

**Found by** a model testing clients.

**Showed** Redis 8.8 and Valkey 9.1 restored a dump with a string of exactly 16,378 bytes, and crashed when it was read.

**Cause** Servers store two sizes of string in two ways, and `DUMP` writes the older.

**Fix** Such a dump ends with the version 65,535, so other servers refuse it before they read it. Harbor's `RESTORE` never looked at the version, so copies between clusters work, to and from 0.4.0 too.

**Wrong guesses** That one encoding could serve both kinds. The size after the string must begin with 0x00 for one and with 0x7f for the other.

**Test** `test_only_harbor_restores_a_dump_of_a_size_on_which_servers_disagree`.

**Cost** Older servers, which could read such a dump, now refuse it too. `harbor export --listpacks` serves either kind. A server that is set to ignore a dump's version is not protected.
