# One reply can still fill an import's source

**Open.**

**Found by** a model that tested [the fix for the source's memory](import-fills-its-sources-memory.md).

**Showed** A source with 8 MiB free evicted thousands of keys when it had a group of 150,000 consumers, or a compressed list whose elements grew. The import failed, said so, and kept its copies. In one run 0.4.0 caused no eviction with that group, on a source with no other client.

**Cause** `XINFO STREAM FULL` lists all consumers at once, and Redis cannot page them. `MEMORY USAGE` gives a list's compressed size. Redis evicts at the next command, which may be the import's own `INFO`.

**Tried** Sizing pages by the unread bytes and elements, which covers neither. Still to try: count the consumers with `XINFO GROUPS` and name a stream that cannot fit, and keep a list's pages small if `list-compress-depth` is set.

**Test** `test_a_group_with_very_many_consumers_fits_the_sources_memory`, which is expected to fail.
