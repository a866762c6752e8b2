# Getting out of disks that are full of live data

**Problem.** A full primary refused deletes too, and compaction could not use the reserve. With no log
left to trim, only more disks helped.

**Choice.** The reserve has four parts. Compaction may use it down to a quarter, deletes and heartbeats down to an eighth,
flushes down to a sixteenth, and the rest is for commits, which a takeover needs. The workspace refuses
entries that set a value, so a pipeline or a transaction needs no second list of commands. While disks
stay full and peers are current, each log rewrites its tables.

Two other ways were reasoned about and not built:

- Compacting only where there are tombstones misses expired strings, which have none.
- Taking turns across the cluster needs coordination through etcd, on a path that hardly ever runs.

**What failed.** Logs that rewrite at once can each wait for space that the others' half-done tables
hold. With three logs and a reserve no larger than the data, `test_limits.py` got there. A log now closes
its engine after 10 to 40 s of that, which deletes its half-done work; that run took 39 s against 15 s
without a stall, on a shared machine.

At first deletes stopped at a quarter too. But the rewrite begins just when the disks fill, so it could use that share up before the
user had sent a delete, and the one way out was refused until a log gave way. `test_limits.py` failed so in CI, and in 1 of 9 runs on a
busy machine. Stopping compaction earlier instead would have shrunk the largest one that fits, so the lower parts were halved.

**Its size.** A fixed 512 MiB was too small: in a scale model one compaction wrote 2.4 GB, before coding, once a log had
11 GB of tables. A share of the disk's size was rejected without being built: 1% of a laptop's nearly full terabyte would
refuse a trial's first write. So the reserve follows what the node stores ([capacity](../docs/operating/capacity.md#the-disks-reserve)).
We expected compactions to grow with the deep levels' tables. Up to 690 GB the largest stayed the one seen in the first 11 GB.

**Left.** A single compaction that is larger than the reserve never finishes, and a full standby takes no
deletes.

## Holding the room

**Problem.** Two things could still take the room for merges: other programs' files, and the flushes of patches, which no disk had counted when they were admitted.

**Other programs.** Five eighths of the reserve are a file, once a node stores as much as its reserve. It counts as free space, and is removed when the disk nears full.
A program that fills a disk usually stops only at its first error, and would take the file's space too. So the file stays until nothing else has taken space for two seconds.
That alone [gave it to a slow program](bugs/slow-filler-gets-the-reserve-file.md), so after others have taken room it also stays until the node needs it.
Lending it to one merge at a time was the plan, and was not built: deletes, heartbeats and the journal need room before any merge does, so every write would have to borrow.
That is what [was built later](bugs/disks-too-full-for-any-merge.md#the-second-attempt), in place of both rules.

**Patches.** On full disks a new expiry of a long string gets `OOM`, on both sites. Before that, each stage from a batch to its flush holds a 64th of the free space for each node, and such flushes start twice a second at most.
So they slow down as the room goes. Three nodes with the least reserve, 8 MiB, were nearly filled with 20 kB strings. They got pipelines of `EXPIRE`, then `DEL` of every key, then new values:

| Build | Result |
| --- | --- |
| 0.3.0 | The log stalled, in one run of one. |
| `OOM`, and a fixed bound on frozen buffers | A flush never fitted, and the deletes behind it were never applied, in the one run that was looked into. Another was still full after a minute. With 24 MiB of reserve it recovered. |
| Also bounds on batches and commits, by the free space, and the pace | Half of the data was stored again after 17 and 38 s, in two runs of two. |

**Left.** Each stage lets one string through, however long. Many logs that all patch the largest strings could together pass a small reserve. That was not tried.
