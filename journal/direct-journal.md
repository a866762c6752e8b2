# A journal without threads

**Problem.** Each append woke a thread, wrote to the copy's file and to the journal, synced, and woke the loop. In a profile at 5,000 writes a second
for each log, that was a fifth of the primary's CPU and a quarter of DR's.

**Chosen** (436cd2e):

- The loop submits the journal's write to io_uring, with `O_DIRECT` and `O_DSYNC`. Where either is refused, a thread writes and syncs the same pages.
- A log's copy keeps its newest appends in a *tail* in memory, which is written once a second, before any sync of that file, and at a clean stop. Reads and lists see the tail.

The simulator runs the tails and the page-sized writes, but not io_uring.

**By itself**, on 8 + 16 nodes on a shared machine, one run each, it took the primary from 69 to 65 µs a write and DR from 44 to 35. Commits got
quicker, so the primary made more of them. The two parts were not timed apart. Some work moves to kernel threads, which a process's CPU time leaves out;
a profile of all cores showed none of them above 0.2 µs a write.

| Danger | Answer |
| --- | --- |
| A killed process's write is still in flight when its successor reuses the journal. | That write keeps its file open, and so a lock on it, which the successor waits for. |
| An acknowledged tail cannot be written. | It stays readable, the copy takes no more, and the journal's side is not reused. A disk near its reserve has no tails. |
| The file was cut from outside. | The tail is dropped, since a hole would make the copy look whole. |
| The file system waits for a stalled disk while the loop submits. | The kernel's workers [begin each write](bugs/stalled-disk-holds-up-the-loop.md). At first the loop did, and turned to threads only after a stall. |

**The price.** A node that is killed *and* loses its journal lacks its last second of appends, as it always did after a power cut.
A node that is killed on a disk that something else has just filled takes no part in takeovers until there is room.

**Wrong guess:** that a clean stop could leave the tails to the replay. A test that removes the journals of stopped nodes showed otherwise.
