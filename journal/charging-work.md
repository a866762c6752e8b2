# Charging work by what it costs

**Problem.** Every limit counted what a request or its entry weighed. A job yielded for replies' bytes, scripts' time or 32,768 arguments, each added after a bug. Three loads with no fault got past them all:

| Load | What was not counted | Showed |
| --- | --- | --- |
| 10,000 `APPEND`s to 15 MiB | Time to copy the string | Another's `SET` waited 15 s |
| `EXPIRE` of 100 kB strings | The bytes that their flush writes | Disks that were an eighth full filled in 30 s |
| Hashes that live a second | The sweeps' wait behind the clients | Three quarters stayed unswept |

**Choice.** A job has one `Cost`: its time in the log's turn, and the bytes that its flush will write. A patch counts as its whole string, once in a commit. `Shares` adds those up for each connection, and halves them every 500 ms.

- A job and a batch each end after 10 ms, whatever took the time. That replaced the rules for scripts and arguments.
- After a batch that left jobs over, the connections that have used least go first.
- While the log waits for its flushes, connections that have stored little go on, up to a sixteenth of the log's tail. Before, all waited up to 250 ms at a time.
- A sweep takes all that is due, and is first in every other batch. A share like one connection's would fall behind a thousand of them.
- Patched bytes count in the intake, in what may be unapplied, in the tables' pace, and in a shipped batch.

**A small `SET` every 10 ms, beside one greedy connection.** Three `3x` nodes with 256 MiB, one log, 8 s each. These are single runs on 32 cores with a load average of 35 to 105, so only large differences mean anything.

| The greedy one pipelines | p99 on 0.3.0, ms | With the turn and the shares | And the rest |
| --- | ---: | ---: | ---: |
| Nothing | 13 | 10 | 11 |
| Scripts | 30 | 22 | 25 |
| `HVALS` of 20,000 fields, between writes | 20 | 16 | 14 |
| `HSET`, 20,000 deep | 108 | 101 | 37 |
| `APPEND` to 15 MiB | 3,362 | 26 | 26 |
| `EXPIRE` of 100 kB | 1,198 | 34 | 21 |
| `SET` of 100 kB | 2,985 | 39 | 55 |
| `SET` of 15 MiB | 1,720 | 283 | 154 |

`HSET` waited in the fetcher, before the line. Small jobs of otherwise idle connections now have every other fetch, which alone took it to 55 ms.
The largest values still miss 100 ms: a log is one sequence, so a small write waits for the commit in flight. Two other runs gave 400 and 450.

The greedy client pays. Its `APPEND`s fell from 500 a second to between 50 and 115, as its pipeline starts again after each turn, and its `EXPIRE`s from 2,400 to what the disks sustain, 400 to 600.
After 45 s of expiring hashes, 21,000 of 933,000 were left.

**What ordinary writes pay** is not settled. Unpaced `SET`s, 16,000 in flight on one log, ran in turns for 6 s each, at a load average near 75. The builds differ by the turn and the shares, and a few unrelated commits.

| Build | Thousands a second | CPU of the three nodes and etcd, µs a write |
| --- | --- | --- |
| Before | 689, 568, 551, 475 | 3.64, 3.00, 3.92, 3.24 |
| After | 610, 512, 644, 622 | 3.86, 3.16, 3.82, 3.65 |

The ranges overlap, but three pairs of four cost more. A later build, with much other work in it, was 3 to 15% slower in three pairs of three, at like CPU. This needs a quiet machine.
The first suspect is that a job now holds 1,024 requests at most, so that usual ones fit in a turn.

**Reasoned about, and not built.**

- Pausing a job between batches, and not ending it. If the log then moved, its first half would have an unknown outcome.
- Reading only a string's length for `APPEND`. It would speed up one command, and leave the next slow one unbounded.
- Accounts by the sender's address in memory. Addresses are used again, so a simulation would not replay.

**Wrong guess.** A bound on the patches in memory, as a fixed part of the reserve, was thought enough for nearly full disks. With the least reserve, 16 MB still got in before any node had heard that the disks were full,
and the last flush never fitted. It would also have cut flushes short on roomy disks. See [full disks](full-disks.md#holding-the-room).
