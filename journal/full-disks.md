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
refuse a trial's first write. So the reserve follows what the node stores ([capacity](../docs/capacity.md#the-disks-reserve)).
We expected compactions to grow with the deep levels' tables. Up to 690 GB the largest stayed the one seen in the first 11 GB.

**Left.** A single compaction that is larger than the reserve never finishes, and a full standby takes no
deletes.
