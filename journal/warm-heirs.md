# An heir that has applied the tail already

**Problem.** A study of 0.4.1 found that replay is most of a kill: the log is open after 28 to 39 ms, and takes its first write after 111 to 207.
A log gathers up to 64 MiB between flushes, and every write waits until the heir has applied all of that again.

On ten cores of a very busy machine, six heirs replayed up to 112,000 entries. The five with long tails waited 79 to 197 ms to read them, and 113 to 344 to apply them.
A profile of one put applying at 0.7 µs of CPU an entry, so most of that time was waiting for cores. Even so, a full buffer is over 100 ms of one core.

## The options

| Option | Verdict |
| --- | --- |
| Replay on several threads, into several buffers | It gains nothing on the fleet, whose nodes have one core. Not built. |
| Smaller buffers | The study got 40 to 104 ms with 1 MiB. Every write then pays in compaction, for ever. |
| Serve blind writes during the replay | A connection's requests are in order, so its first transaction holds up the rest. Not built. |
| A filter of the tail's keys, to serve the others at once | Half of the writes are to hot keys, which are all in the tail. Not built. |
| **The likely heir applies the tail ahead** | Chosen. |

## The invariant

A warm tail is used only if it begins where the heir's tables end, and the heir's log has its last entry in the same term. So it holds just what a replay would apply.
It is a cache. The takeover finds the log's end without it, so nothing in commits, fencing or trims changed, and no model did. The simulator's ledgers check each adopted entry as they check a replayed one.

## Decisions

- **The owner sends; the heir does not ask.** Only the owner then plans who would inherit, by the usual plan on a view in which it is down.
- **It sends stored chunks,** which it reads back from a holder. The entries in its memory are four times the bytes, or would have to be compressed again. The price is that the heir lacks what is not stored yet: 1,100 to 4,000 entries in six takeovers.
- **The heir starts again after each flush.** To cut its buffer where the owner froze its own, it would have to hear of that before it applied past it. Starting again repeats only what was written during the flush.
- **Warm buffers get only the room that the node's own leave.** A share by demand would halve the owner's buffers on a crowded node, and so add to compaction.
- **Nothing is sent for 2 s after a flush,** so a log at its top rate, which flushes more often, pays nothing and gains nothing.

## What it gained

`bench/stall_lag.py resume`, on ten cores of a machine with a load of 100 to 300. The builds ran in turns, three times each, with three faults of each kind a run. The newer one also hedges differently.
No quiet machine was free, so these show the gain and not the level.

| An heir takes a write after, ms | Before | Warm |
| --- | --- | --- |
| A kill: each run's median | 532, 932, 793 | 265, 538, 312 |
| The worst of nine | 955 | 661 |
| A silence: each run's median | 1,019, 1,009, 791 | 497, 595, 667 |
| The worst of nine | 1,304 | 1,823, which was not traced |
| The primary's CPU a write, µs | 53, 44, 43 | 52, 43, 47 |

At a load of about 110, three kills took 120, 146 and 166 ms, and three silences 447 to 599. All ten heirs whose logs were read had adopted a tail. **The targets of 100 and 300 ms were not met.**

## What stands in the way

- **A kill.** In three traced kills the node was marked down after 25 to 59 ms, the log was open 53 to 65 ms later, and its tables took 13 to 20 more. Replay was 3 to 14. The takeover's steps are serial calls to etcd and to holders, and each waits for a core.
- **A silence.** A node is marked down after 323 to 376 ms: the least silence of 300, and up to 83 until its next answer was due. So 300 ms in all needs a least silence of about 200. Stalls of 200 to 300 ms would then become takeovers, with their writes of unknown outcome. The limit was left as it is.
- **Nodes with many logs** are not warmed. Their buffers are smaller, and their logs go to several heirs.
