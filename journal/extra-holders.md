# Commits on any k+m holders

**Problem.** A commit waited for its slowest holder, and leaving the extent early cost more than it saved once several nodes stalled.

Both ways are in 935a9c7. Runs of 8 s on 5 + 18 nodes at 5,000 writes a second, in turns, on four cores of a busy machine, at -O1. Ranges are of three runs, unless marked.

| | All of k+m | Extra parity at once | Handed to the extras after 3 ms |
| --- | ---: | ---: | ---: |
| Disks stall now and then: write p99, ms | 56 to 103 | 7 to 45 | 17 to 27 |
| The same: worst log's lag p99, ms | 182 to 221 | 60 to 75 | 60 to 79 |
| Stuttering nodes: worst log's lag p99, ms | 219 to 324 | 59 to 250 | 61 to 283 |
| Healthy: the primary's CPU a write, µs | 193 to 329 | 234 to 329 | 192 to 320 (two runs) |

The rounds were not set up alike, and in the third write p99 shows that the primary did not stutter.

**Chosen:** extra parity at once. It had the lower write p99 under stalls in two rounds of three, and needs no timer. Handing over saved a fifth of the CPU in one round, and nothing
in the other, so it stayed as `log.hand_over_after`, which [later](commit-tick.md) became the default for `3x`. Neither helps when the stuttering node is the owner: that takes [shunning](shunning.md).

A copy is a prefix, so the k+m holders that confirmed the last stripe have whole copies, and an extent is sealed with just those. DR's disk does not grow.

**A mistake.** Repair was shown only k+m copies of an open extent, so rot in an extra one was never found, though a later commit could count on it. Two seeds of 1,000 caught that.
