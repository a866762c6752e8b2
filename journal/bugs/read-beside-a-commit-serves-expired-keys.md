# A read beside a commit served keys past their deadline

**Found by** an independent check of the promises, which recorded reads while nodes failed under load.

**Showed** While a holder was killed or paused, a primary served keys to reads that were sent up to 800 ms after their deadline. The limit was a second. `PTTL` overstated a life by as much.

**Cause** A read took the time of the oldest commit in flight. That commit ran before the deadline and may renew the key, so hiding the key at once could show it expired and then back. The old time avoided that, at the price of a wrong answer. Without faults the error was one commit's length, which is less than the simulator allows for clocks.

**Fix** Every read takes the present time. It may hide a key only in a state that has every commit from before the key's deadline.
A read that meets a later deadline stops, waits for the commits that were in flight, and runs the command again. It waits once, so a scan among many expiring keys cannot starve.
If a commit is a second old, the read gets an error, as it did before.

**Test** `ReadBesideACommit` in `src/log/execute/executor_reads_test.cc`. Eleven of its twelve cases failed before. The other holds that a read which meets no such key does not wait.
In one run of the check's 28 faults after the fix, 725 keys were read just after their deadline. Eight were late, by 37 ms at most, and each of those had lived through a site's outage or a switchover.

**Other ways** If every read waited, each would cost a commit. Waiting after the read, to see whether the commit renewed the key, is not enough:
the commit may have copied the key, and a read of both keys would show the expiry without the copy.

**Cost** A read that cannot be stopped always waits for the commits in flight, for a second at most. These are read-only scripts, reads of values from 256 KiB, and the verbs' own reads of keys.
