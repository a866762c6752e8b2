# Many reads of thousands of keys pass a small memory (open)

**Found by** a model attacking the fixes for long requests. 0.4.0 has it too.

**Showed** A node of 128 MiB held 12,000 strings of 1 kB in its tables. 32 clients each sent `EXISTS` of all of them. The node peaked at 234 to 271 MiB, and at 262 on 0.4.0. With 200 keys in a request it took 96.

**Cause** By reading: each read fetches up to 4 MiB of rows ahead, with their blocks, and up to 64 reads run at once. No budget counts those rows.

**Tried** Nothing was built, since it was found too late to be attacked. A read could take more of its log's places for reads the more keys it names. Short reads would then need a way past it.

**Test** `test_a_crowd_that_reads_many_stored_keys_stays_within_a_small_memory`, which is expected to fail.
