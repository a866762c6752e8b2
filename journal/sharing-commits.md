# A node's logs: alone or together

**Problem.** With many logs on a node, each commits few writes at a time. They can share holders, and so connections
and journal syncs, and they can also commit on common ticks.

Commit c556635 has every option behind a switch, and 67ac248 removes them.
Run `bench/tradeoffs.py sharing` there: 64 logs. One run of 3 s each, with 4 + 18 nodes on 12 cores of an idle 32-core machine, sharing one disk.

Each cell is write p99 ms / worst lag p99 ms / CPU µs per write / disk writes a second.

| Option | 50,000 a second | 200,000 |
| --- | --- | --- |
| Each log has its own holders | 32 / 94 / 198 / 40k | 158 / 82 / 40 / 36k |
| **Shared holders, no ticks** | 35 / 106 / 201 / 37k | 217 / 84 / 40 / 34k |
| Shared holders; all ship on a 20 ms tick | 15 / 76 / 139 / 22k | 58 / 76 / 38 / 33k |
| The same, and commit on a 1 ms tick | 14 / 72 / 136 / 21k | 96 / 72 / 38 / 32k |

**Chosen:** shared holders and no ticks, on weak evidence. Holders made no clear difference, but with 3 of 4 and 14 of
18 nodes every choice overlaps anyway. They stay shared because that bounds a node's connections in a large cluster.

**Open.** The shipping tick won here, where the servers were short of CPU. The run does not separate the tick from
simply shipping less often, and all nodes had one clock, which separate machines do not. On one log, 20 ms misses the
lag target ([pacing](commit-pacing.md)). A crowded cluster should try `mirror.batch_interval = "20ms"`; that was not
measured with 64 logs. One stripe for all of a node's logs was not built.
