# One reply could fill an import's source

**Found by** a model that tested [the fix for the source's memory](import-fills-its-sources-memory.md).

**Showed** A source with 8 MiB free evicted thousands of keys when it had a group of 150,000 consumers, or a compressed list whose elements grew. The import failed, said so, and kept its copies. In one run 0.4.0 caused no eviction with that group, on a source with no other client.

**Cause** `XINFO STREAM FULL` lists all consumers at once, and Redis cannot page them. `MEMORY USAGE` gives a list's compressed size. Redis evicts at the next command, which may be the import's own `INFO`.

**Fix** A large stream's consumers are counted first, and it is named if their list cannot fit. Where `list-compress-depth` is set, a list is reckoned at the most that it could unpack to. A source that forbids `CONFIG GET` does not show that setting.

A run of elements of several MiB after small ones still filled it. A page that might not fit is now read by `EVAL_RO`, which sends only its size if it is too large. It is then read in smaller pages, and an element that cannot fit is named.
In 0.4.1, a source that forbade scripts got pages that fit even if every element had 16 MiB. One element that was larger than the free memory still caused evictions, since no other command tells its size.
So 0.5.0 names such a key and does not read it, unless evictions are allowed or a gibibyte is free. Refusing the whole source, as a model had proposed, would also have refused one with only strings and small collections.

**Test** `test_a_run_of_very_large_elements_causes_no_eviction`, `test_an_element_that_cannot_fit_is_named`, `test_a_group_with_very_many_consumers_fits_the_sources_memory`, `test_elements_that_grow_unforeseen_cause_no_eviction`.

**Cost** Such a stream needs a higher `maxmemory`, and compressed lists are read in smaller pages. A nearly full source runs a script for each page of a large collection.
