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
It is a cache. The takeover finds the log's end without it, so nothing in commits, fencing or trims changed, and no model did at first. The simulator's ledgers check each adopted entry as they check a replayed one.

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

## A second look

**The model.** `warm_heirs.pml` came later, with a second reading of the code, and found no fault. It fails without any one of five rules. A tail's entries are not checked against the term before them, as Raft's are.
That is safe only because a log that goes back ends its epoch.

**A dead process is silent until its memory is freed.** Linux does that before it closes the sockets. A small program took 27 to 36 ms with 200 MB, and 165 to 229 with 1 GB, from the signal to the end of its socket.
With a second process that shares the memory and no file, it took 0.1 to 0.3 ms at either size, three times each. Every node now has one. It gains nothing if both are killed, as the kernel does when it is out of memory.

**The heir also reads the rest of the tail while its tables open.**

These are three turns of `bench/stall_lag.py resume` at high priority, on twelve cores of a machine with a load of 65 to 90, with the disks in memory. Its nodes are far smaller than 1 GB. The quiet machine was not free.

| Nine faults of each kind, ms: the median; the range | Before | After |
| --- | --- | --- |
| A killed node is marked down (the second process) | 33; 26 to 39 | 19; 12 to 36 |
| A warm heir waits to read the tail after a kill (the early read) | 16; 0 to 25 | 0; 0 to 9 |
| **An heir takes a write after a kill** | 140; 108 to 177 | 108; 91 to 150 |
| **After a silence** | 462; 419 to 602 | 451; 425 to 724 |

Three further runs of the newer build, not in turns, had kills of 78 to 185 ms and silences of 415 to 849. **Neither target is met.**

**Why an heir is sometimes cold.** In 4 of the 60 faults of all ten runs, all at the same point of the script, the heir replayed 114,000 entries, which cost 180 to 320 ms more. Every owner plans as if it alone had died, so all seven logs were feeding the one lightest node.
We think that it ran out of room, since it has 256 MiB for them. That may be the untraced 1,823 ms too. It is not fixed: spreading the heirs would give a dead node's log to a busier node than need be.

**Silence was left alone.** A stall of 250 ms must not become a takeover, and an answer is due only every 83 ms. So the mark comes at 300 to 383 ms, and the takeover adds 60 to 150.
An earlier mark needs a false alarm to be harmless first. The woken owner would have to learn from its heir which of its writes were kept, and that was not built.

**Wrong guess:** that RocksDB's file of options, which it writes and parses again at each opening, was much of the 10 to 25 ms for the tables. An empty database opens in 2.3 to 5.3 ms of CPU, with or without it.

## What it cost on separate machines

Its cost had only been measured on one calm machine. [A tenth of the size](full-size-0.5.0.md) then showed the median write doubling once faults began, which stolen time did not explain.
The counters did show one difference from 0.4.1. `node.warm_entries` sent 8 MB a second in calm stretches, and 18 to 35 after the faults. The owners read as much again from their holders, on a site that sent about 200 MB of blocks.
Each change of the likely heir sent the whole tail again, and on noisy hosts that heir kept changing. So the work grew when the site could least afford it, and only 2 of the 57 openings in those minutes adopted a tail. Most of those were planned moves.

Now the owner turns to another heir only after four plans in a row, and begins a tail at most twice. In `CostsATailAtMostTwice...`, 523 entries were sent for about 105 before, and now at most twice as many as were written.
The limit alone failed `IsFedFromTheStartAfterItRestarts`, since one restart took three starts: the heir, another, and the heir again. **The price is more cold heirs on a troubled site.** Its gain in latency was not measured by itself.
