# Gates, windows and paces

**Problem.** Each trouble with large values or bursts had got its own small mechanism, with its own waiting loop and its own idea of "large". Three of them fought.

## The three fights

| Fight | Now | Test that failed before |
| --- | --- | --- |
| One large write that waited for room unpaced every log's flushes and compactions | It unpaces its own log. Others' flushes speed up only while full buffers crowd the node, and their compactions never. | `LargeValues.AnotherLogsFlushKeepsItsPaceUnlessTheNodeIsCrowded` |
| Table appends of up to 128 KiB went into the journal, beside commits and unscheduled | They take their turn first. 128 KiB count as one slot, so tiny ones still share a sync. | `BlockStore.SmallBulkAppendsTakeTurnsAndACommitPassesThem` |
| Each offloaded job got a thread | Three lanes: 256 threads for local work, 512 for work on tables, and 256 for names | `ThreadPool.AFloodOfWorkOnTablesIsBoundedAndLeavesThreadsForLocalWork` |

One bounded pool would deadlock: a job on tables waits for the loop, which needs a thread to decode or to read the disk.
Sending small appends past the journal was not built, since each would cost a sync.

## What there was, and what it became

The rules are now in `core/runtime`. The simulator runs `Credit`, `FlowWindow` and `Pace`. It has no threads and no client port, so unit tests cover those uses.

| Rule | Replaces |
| --- | --- |
| `Credit`, and `ThreadCredit` for threads, on one `Balance`: lend while under the limit, and once more for each second of a standstill | Turns for large commits; turns for large batches to a peer; places for large batches at a standby; a log's turns for reads; a worker's running and waiting rebuilds; the gates for large reads, large flushes and lone tables; the turns of threads that meet large rows |
| `FlowWindow`: widen while work returns promptly, narrow while it does not | The windows of lookups, of repair in each direction, and of a seed's pieces. It also made [a client's](intake.md). |
| `Pace`: space work to a rate | A log's intake; a table's steps; repair's pieces; a peer's rate limit; the disk's measure of "busy" |

**Why not one pool.** The design asked for one, taken at the door and repaid when applied. We did not build it. A flush holds its loan while it takes one for a
lone table, and a reader likewise, so one pool could be spent on outer loans. And if batches to a peer drew on the pool of commits, a stalled link would
stop the primary's writes, which `LargeValues.AStalledLinkHoldsAtMostSixOfANodesBatchesAndNoWrite` forbids. So there is one kind of credit, with a balance for each stage.

## What remains, and why

| Mechanism | Why it is apart |
| --- | --- |
| The clients' `Budget` | Its holders grow bit by bit and may never finish, so it needs an allowance, an overdraft and a way to drop dawdlers. |
| The memory governor, and its door for large requests | It sees what RocksDB and the allocator hold, which no account does. See [memory-limit](memory-limit.md). |
| Room in the write buffers; the bound on unapplied entries; the room for fetched rows | They read sizes that exist anyway. A loan would count the same bytes twice. |
| Limits on a connection's queue, running handlers, unsynced appends, the disk's queues, a late holder's queue, a sink's waiting batches and a lander's hold | They refuse and never wait. Each is one comparison, behind a sender's window. |
| The shipping window | It must share a link fairly and tell a longer link from a queue. See [shipping-window](shipping-window.md). |
| Repair's `Pacer` | It orders by blocks lost, and follows the lag. |
| The rest after a quiet flush; the commit and shipping ticks | They share out time, not bytes. |

| "Large" was | Is |
| --- | --- |
| 64 KiB for a read, 256 KiB for a row in memory, and 2 MiB for a value in a flush | One rule: a thread's loan under 256 KiB is free |
| 1 MiB for a client's value | The same, for a whole request or reply |
| 1.5 MiB for a stripe that leaves the commits' connection | The same. At 1 MiB a log's p99 [rose by half](mixed-writes.md). |
| 4 MiB for a commit that takes a turn | The same: the largest ordinary commit |
| 8 MiB for a row with its own table | The same: it bounds the number of tables |

## Lag and rates

On 5 shared cores, alternately, with `bench/targets.py healthy --scale 0.25` on a disk. The differences are within the noise of that machine.

| Small table appends | Worst log's lag, p99 ms | Write p99, ms |
| --- | --- | --- |
| Take turns | 76, 72, 72, 72 | 21, 16, 18, 17 |
| Do not | 64, 67, 76, 86 | 11, 13, 21, 30 |

`bench/wide.py --seconds 6 blobs-flood` took 71, 49 and 35 MiB/s before (8c7ad7a), 55 and 51 just before this step, 46 and 55 just after, and 47, 37 and 41 at c860578.
Those builds differ by other work too, and a loss of a fifth cannot be ruled out. Peaks were 680 to 752 MiB in all. What the other two cures gain under load was not measured.

The step (ef74385) left fewer rules, but not less code. Outside tests it adds 436 lines and removes 388, the lanes and the journal's turns included.
