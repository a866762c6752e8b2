# The test of overhead counted the reserve's file as data

**Found by** `test_overhead.py`, which failed now and then.

**Showed** DR seemed to hold 1.66, 1.86, 2.06 and 2.67 times its data outside history, where 1.46 is usual. It stayed so.

**Cause** The test measures the nodes' folders. A node that stores over 512 MiB holds 384 MiB of free space in [a file](../full-disks.md#holding-the-room), which is 0.2 times the test's 2 GB. The four figures are one, two, three and six such files.
History keeps the tables that compactions replace, so timing decides what a node stores. On 18 nodes the mean was 437 MiB, and in a run with 2.3 GB the nodes had 370 to 485.

On 15 nodes the unchanged program showed 2.057, with three such files. Its live tables were 1,909 MiB, as in a passing run, and its logs were trimmed. With history off, the files were empty and it held 1.441.
No dead table was kept, so nothing in the system changed.

**Fix** The test takes no further checkpoints any more, and has its old bounds. While history is on it leaves those files out, and checks the size of each. With history off it waits until they are empty, and then counts every byte.

**Wrong guesses** That a compaction which ends after a checkpoint leaves its inputs until the next. The log's own tidying takes that checkpoint within a second. With syncs, removals and the writes of tables made to stall for up to 6.5 s, DR held 1.461 straight after `checkpoint`.
The [earlier figures](../ci-time.md#the-flaky-test-of-overhead) of 1.63 and 1.78 are no such multiples, and 1.66 is one.

**Left** A node that stores 0.5 to 4 GiB has a file of 384 MiB, and a larger one up to a tenth of what it stores. Tools such as `du` count it, and `status` does not.
