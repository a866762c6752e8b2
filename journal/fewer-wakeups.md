# Fewer wake-ups for a write

**Problem.** With [shared commits](results-of-shared-commits.md) a blind write still took 46 to 51 µs, against a floor of 12, and the profile was flat. So we counted events instead of functions.

A primary's node at 5,000 writes a second woke 1,130 times a second, for about 115 µs each. The same writes cost 3 to 5 µs each on a saturated node, so most of the rest is code that runs cold.

| For each node and second; 16 + 16 nodes on a busy machine | Counted | Needed at an 8 ms tick |
| --- | ---: | ---: |
| Batches sent to a stream | 138 | 125 |
| Commits of that stream, for all 16 nodes | About 370 | 125 |
| Appends that a holder takes: primary; standby | 112; 122 to 200 | 50; 78 |
| Reads of a client's connection | Two a tick | One |
| Timers that ring | 350 | About 180 |

## What each change gave

32 + 16 nodes at 160,000 a second, one run of 8 s each, on a host that withheld some CPU. Like runs differed by a tenth, so trust the counts. Each row includes those above it.

| Change | The primary's loops: wake-ups a second; µs a write | Appends a second: primary; standby | Lag p50, ms |
| --- | --- | --- | ---: |
| **Ticks fall on the site's time, and each message names its tick and the next** | 29,700; 32.9 | 1,640; 2,910 | 58 |
| **A connection that only writes rests through the commit too** | 27,500; 28.5 | 1,680; 2,880 | 56 |
| **A node ships just after every second commit,** not on a timer of 15 ms | 25,600; 27.5 | 1,690; 3,270 | 54 |
| One stream for 32 senders on the standby | 26,900; 27.5 | 1,660; 2,700 | 54 |
| And on the primary | 25,200; 25.1 | 1,110; 2,840 | 53 |
| And shipping after every third commit | 25,200; 22.7 | 1,090; 1,880 | 58 |

The first took a stream from about 2.6 commits a tick to between 1.15 and 1.5. A lander used to guess who was due from past arrivals, so a sender that had been late once was not awaited.
It matters more on separate machines, where ticks had followed each machine's own monotonic clock.

The third spread a round's arrivals, and so raised the standby's commits. A lander now waits up to 6 ms for such a round, which is less than the 8 that it saved.
A simulated count of stripes then showed lightly loaded nodes going in and out of that mode, with 86 commits in 60 rounds. So a node now follows its commits only after 16 rounds on ticks.
One stream on the standby gained little, since hedges and senders that had seen one late receipt kept the second one committing. Senders now leave a lander only once it is 10 ms later than a hedge.

With one log at 50,000 a second, batches went to the sink, with a trailer, 111 times a second. **Letting a site of few logs land 4 MiB a second, once a round,** took the standby from 29.6 to 19.7 µs, and the worst lag's p99 from 58 to 60 ms.

## Results

**The aims of 2 and 2.5 times less CPU than 0.3.0 are missed.** These are three runs of 9fe9cbb8, which has other work too, on a quiet machine: `bench/targets.py cpu mixed --seconds 8 --fill 0.03`.
Nothing ran in turns with them. The [earlier figures](results-of-shared-commits.md) are from another such machine, and longer runs.

| | µs a request | Before | Write p99, ms | Before | Worst lag p99, ms | Before |
| --- | --- | --- | --- | --- | --- | --- |
| Blind | 44.3, 45.0, 45.7 | 46 to 51 | 18.9, 18.7, 23.8 | 17 to 18 | 68, 67, 79 | 62 to 64 |
| Mixed | 55.3, 53.5, 49.3 | 64 to 65 | 27.9, 23.6, 19.5 | 26 to 45 | 74, 69, 68 | 73 to 77 |

So the blind row's tails may have got worse, which was not traced. The landers' longer waits for late senders are the first suspect.
On 20 + 40 nodes, one run each on d1650380 gave a lag of 64 ms when healthy, 65 with a tenth stuttering (241 in the first 10 s), 123 after a kill and 577 after a pause.

**Wrong guess:** that CPU would fall in step with the wake-ups. A node now has about 800 a second, and a blind write costs only about a tenth less.

## Not taken

| Option | Why |
| --- | --- |
| 32 senders for a stream | With 16, the busiest loop took 21% of a core on the primary and 17% on the standby. But a lander holds what is not stored yet: by estimate, 32 would fill 52 of its 64 MiB on a peak day. |
| Shipping after every third commit | About 4 µs, for 5 ms of lag. |
| Huge pages for the program's text, or for the heap | 24.8 and 22.4 µs against 25.1, but etcd's CPU moved alike in those runs. |
| A journal of 16 MiB, so that a stream's copies are deleted before they are synced | Nearly a third fewer wake-ups of the pools, and under 1 µs. |
| A loop without Asio's polls and re-arming | They are about 2,000 system calls a second on a node, but warm ones: about 0.3 µs a write. |
