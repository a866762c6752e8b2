# Tables are written at a pace, and not all at once

**Problem.** With no fault at all, on 60 nodes at 5,000 writes/s a log, the worst log's lag reached 455 to 578 ms for
several seconds each minute, and write p99 213 to 315 ms. The period matched the time that a write buffer takes to fill.

**Cause.** Logs with equal loads flush in the same second, every time, and each wrote about 18 MB as fast as it could.
Priorities did not help: they order what a node hands to the kernel, but the queue was in the disk and the network below.

| Option | Worst log's lag | Highest write p99 of any 2 s |
| --- | --- | --- |
| Bursts, in step (commit 7516622) | peaks of 578 and 572 ms in the two flush rounds seen | 315 ms |
| Buffers filled to a random 60 to 100%, and tables written at 8x the log's rate in 100 ms steps (commit aa6bbc5) | p99 88 ms, max 179 ms, over 143 s | 101 ms |

One run each, on the same machines. Both changes went in together, so their shares are not known.

**Why 8x.** Tables are about 3.5x smaller than entries, so that leaves room for a write amplification near 28. The pace
is off when the log is idle, when someone waits for a flush, and when applying falls behind, so it cannot cause a stall.

## Compactions

In the first [full run](full-size.md) all 400 logs compacted together for 110 s, and lag during rebuilds was 386 ms at p99, against 241 after.

- **Staggered.** A log's trigger is 5 to 11 tables, by its number, and the size that also triggers level 0 scales with it. A random trigger was
  built first. It spreads no better, changes at each takeover, and made the engine's tests depend on chance.
- **Slow at first.** The pace of 8x is for a deep tree, and a shallow one needs a fraction of it. A compaction now starts at 2x, and doubles with
  each flush that finds one running or due. So a tree that needs 8x has it two flushes later.
- **Not built:** a lower CPU priority for compaction threads. Most of their cost on those machines is in the network, and a starved thread can hold
  RocksDB's lock.

Both went in together, so their shares are not known. In the next two full runs write p99 was 29 to 41 ms in each part after the first minute, where the first had reached 150.
The price was [a table that stays unfinished for a minute](unfinished-tables.md).

The steps [later became shorter](fresh-pages.md).

**Wrong guess.** I expected repair to be the first thing to hurt lag. It was the system's own flushes.
