# The cache stores an old table under the newest key (open)

**Found by** a model that followed the manual's erasure.

**Showed** After the second rewrite, it ran `restore --dry-run` and `export --at` for a time before the deletes. Once key 1 was retired, a node's cache still had all 12 MB of the old table's rows, as a hot range under key 2. A deleted value was decrypted from that file.

**Cause** `LocalCache` encrypts with the ring's newest key, whichever key the table has. The file goes within minutes, but its freed sectors outlast the old key.

**Left** A table's cached ranges should be encrypted with that table's key.

**Test** None yet. One that looked for the table among the cache's files, after `branch create --at`, showed it in only five runs of nine. Why it misses was not traced.
