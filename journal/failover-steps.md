# Where a fault's lag went

**Problem.** With landing built, a tenth-size run on separate machines still had a worst lag of 693 ms at p99, and on busier machines 2,361.
Log lines at each step of a takeover, and for each late receipt, showed where. [Fleet runs](fleet-runs.md) has the whole runs.

| What the trace showed | Change | By itself |
| --- | --- | --- |
| After a DR loss, landers' trips grew steadily to 2 s. A commit took 192 KiB at most, so at 40 ms a commit a stream's limit was its load. | Commits of up to 1 MiB; 16 logs to a stream, not 28; twice the room | Not apart from the next two. Together, a DR machine's loss went from 275 and 410 ms to 129 and 171. |
| The window took a slow lander for a full link, and fell to 128 KiB a trip | A receipt says how long the lander held the batch | |
| Any stall of 100 ms made a batch too large to land, so the log depended on its sink during the fault | Landing goes by the log's rate, with a burst of 100 ms | |
| A batch at a silent sink stopped the log for 800 ms, until a poll ended the conversation | A question waits at the peer for the sink to move, and its heir is sent what went unanswered | A silent DR machine: 156 to 118 ms, and 915 on the busier machines before |
| The heir probed the sink only once the log was open: 75 ms | It probes when it has the claim | 0 to 23 ms after opening |
| Opening the next extent followed recovery: 47 ms | They overlap | 7 ms |
| Reading 3 copies of up to 4 MiB took 90 to 100 ms, and reading one again to ship it 85 | Extents of 1 MiB on `3x`, while the directory is short (3114ece) | 20 to 39, and 11. A kill went from 407 and 445 ms to 286 and 344. |
| One node inherited two logs of a silent machine, as the plan shifted with each death | Ties go to the next node on the ring, which also has the open extent | Not timed alone |
| One heir heard of the death 550 ms late, likely through relays on the silent machine | The node that marks one down tells its heirs (995e1eb) | In the simulator, with relays 80 ms late, claims come within 40 ms |
| A planned handoff left the last 15 ms of entries to the heir | The former owner ships on | A return went from 221 to 312 ms to 89 to 123 |

All but the two with commits are in 76f3a9f, which took the p99 from 345 to 179 ms on one set of machines.

## What lost, and wrong guesses

- **Draining before the handoff** would hide it too, but writes would then wait on DR. Not built.
- **Showing the early probe's answer as the watermark.** The former owner may have shown more since, and the simulator caught the fall (seed 21).
  The heir now shows nothing below the end that it inherited, and uses that answer only if it is nearly there.
- **Sending the door's batches again** when the sink is found. It wasted the link, and two tests showed it. The door is drained instead.
- **Keeping the recovered tail in memory** for the shipper was not built, since short extents left 11 ms to gain.
- That landers on busy machines were short of CPU. They were short of bytes a commit.

What is left of a kill's 300 ms: 50 to 90 until the process's sockets close and etcd has the mark, 20 for the claim, 60 to 110 for the takeover, and one trip.

**A false alarm** costs what a silent node does once it is marked down: 200 to 350 ms more of lag for its logs, their payments' wait for the replay, and an unknown outcome for writes in flight.
Its logs return a few seconds later, unseen. That is read from the traces of real silences. The runs of 0.2.0 on separate machines had no false alarm under their paced load.
