# The cache stored an old table under the newest key

**Found by** a model that followed the manual's erasure.

**Showed** After the second rewrite, it ran `restore --dry-run` and `export --at` for a time before the deletes. Once key 1 was retired, a node's cache still had all 12 MB of the old table's rows, as a hot range under key 2. A deleted value was decrypted from that file.

**Cause** `LocalCache` encrypted with the ring's newest key, whichever key the table had. The file goes within minutes, but its freed sectors outlast the old key.

**Fix** A table's cached ranges are encrypted with that table's key. Those of a plain table still get the newest.

**Left** A branch or a `restore` of an earlier time makes the erased rows present data again, and its compactions use the key in use.

**Test** `test_the_cache_keeps_a_table_under_that_tables_key` empties the caches after a rotation, and has the nodes fetch their tables' tails again. An earlier try, with `branch create --at`, showed the bug in only five runs of nine.
