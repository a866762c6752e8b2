# A failure without a log, and what it led to

`test_a_wait_that_spans_a_rejoin_never_confirms_a_dropped_write` failed once, on 23d67d3, in 12 runs of the suite on a machine with a busy
disk. Its log was deleted unread, by mistake. It then passed 406 runs. So we listed the ways in which it can fail, and forced each on
861077b, with the test's steps unchanged. The data was in memory, and the machine was shared.

## The ways to fail

| Forced | Result |
| --- | --- |
| Each `fdatasync` delayed at random by up to 20, 50 or 100 ms | 30 of 30 pass |
| By up to 200 or 400 ms | **10 of 20 fail**: `promote` says that a log "has received nothing yet" |
| A round trip of 400 ms | **3 of 3 fail** in the same way |
| The link's process paused for 20 or 100 ms at a time during `up` | 8 of 8 pass |
| A DR owner paused for 5 s at `promote` | 2 of 2 fail: too few nodes are up to write a stripe |
| The primary's owner paused for 5 s at the `SET` | 2 of 2 fail: it is not acknowledged |
| The primary's etcd paused for 5 s during `rejoin` | 1 of 1 fails: etcd gives no answer in time |
| Ten other pauses of 5 s: of owners at `rejoin`, other nodes, etcd or all of DR | All pass |

No run ended with a wrong answer to a wait.

**The likely cause** is the second row. `harbor up` returned once DR had answered for every log, with a watermark of 0. If the first batch was
still on its way or being synced, `promote` rightly refused. `up` now waits for a watermark above 0 (3534030), and those 23 runs pass. So do
32 more with pauses of 2 or 3 s at random moments of `promote` and `rejoin`. Without the log, we cannot prove that this was the failure seen.

**Left as they are:** the three failures under pauses. The test's clusters have no spare node, so an owner that is silent for 1.5 s leaves too
few to write, and each error says what is true.

**Wrong guesses.** Two runs of pytest cannot pick the same ports: each holds an abstract socket named after its range. A cluster that is
started by hand could still take one. And 12 GB free was no shortage, since so small a cluster's reserve is far less.

## Four wrong answers

Reading the path of `WAIT` found no race within that test's steps. A node with stale settings cannot open a rewound log, because its claim
expects the current ones. But `WAIT` counted a peer wrongly in four cases just beyond them. Each has a test that failed before b9f7d55.

| Case | Why | Now |
| --- | --- | --- |
| A dropped write, while the rejoined standby is being promoted. On real processes, a client that kept asking got 1 in 3 of 3 runs. | A connection was judged by the role and the era. A promotion passes through *deposed*, still in the old era, when other entries fill the write's position. | The settings count how often the cluster has become a standby. |
| A write that was only read, from a deposed primary | Only reads from a primary counted, so there was nothing to wait for. | All but a standby's count. |
| A read, after the log went back on another node and returned | The node kept its old note of the watermark, cut down to the log's end. | While a log is here, only its own watermark counts. Notes are replaced whole. |
| A peer that was emptied for a new seed | The note outlived the watermark. | The same |

We chose the count over two other ways, and built neither. Refusing `WAIT` on a deposed cluster would fail the waits that a switchover is about
to satisfy. Giving a standby its primary's era would miss two clusters that were promoted to the same era.

The simulator does not run the client protocol, and no round of the audit promotes a cluster after its rejoin, so neither could see the first case.

Still open, and stated in the guarantees: once a log has left a node, `WAIT` there goes by the last watermark that the node saw.

## A recovery that named running nodes

`recover` marks every node down, and after 5 s it named those that a log still waited for, to be started or evicted. Takeovers ask holders
whether or not they have joined, so a slow join alone did no harm. But in the simulator, five running nodes that were slow both to join
and to fence were named. Evicting them would have lost data. A node is now named only if it does not answer the command either.
