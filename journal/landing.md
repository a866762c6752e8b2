# Landing: durable before owned

**Problem.** A batch was durable only through its log's owner. So the slowest owner set the worst lag, a dead one stopped its logs, and each small batch cost
14 messages. At full size the worst log's lag was 3.5 s at p99. A model with stalls gave 185 ms for the best that owners can do, and 115 with hedged landers.

## What landing gains by itself

One build (0735dd0), with `mirror.landing` on and off, on an idle 32-core machine: `bench/targets.py stutter cpu kill pause --seconds 12 --fill 0.05 --no-check`.
One run each. Both columns have shunning, extra holders and the heir's shortcut below. The owners' heirs are warm for planned moves only.

| Worst log's lag, ms | Owners only | Landing |
| --- | ---: | ---: |
| Healthy, p99 | 80 | 84 |
| A tenth stutters and a disk is rebuilt, p99 from 10 s on | 73 | 64 |
| A DR owner is killed; paused | 298; 929 | 91; 75 |
| A lander is killed; paused | | 107; 131 |
| A primary owner is killed; paused | 232; 584 | 171; 577 |
| DR's CPU a write on 16 nodes; on 40, stuttering, in µs | 28; 51 | 19; 30 |
| Link bytes a write | 50 | 53 |

A read on DR takes two more hops: 2.2 and 2.4 ms at the median, against 1.4 without (d6c5113, a busy machine, 20,000 writes a second). The switch stays for a standby that serves many reads.

## Choices

| Question | Chosen | What lost |
| --- | --- | --- |
| What does a grant cover? | One term. Its batches cannot fork, so a lander checks only two ids. | Source, era and filter, checked by each lander: a second copy of the sink's rules. |
| Where does a lander keep open grants? | In memory. An owner opens one at a named epoch, after proving its ownership. | Records in the stream, which trimming would have had to carry forward. |
| Push or pull? | The lander reminds and the owner collects. One message then serves delivery, freeing, reads and revocation. | Pushing needs a second message for reads. |
| When is a landed entry shown? | At once, from memory. | After the log's own commit: below full width, reads could then never have what a watermark covered. |
| Large batches | Go to the owner, since they make good stripes alone. | Landing them writes each byte twice. |
| An heir's first batch | Goes through a node that is already connected (7b0efee), which saves three round trips. Not timed alone. | Connecting likely heirs to every sink. |

## Wrong guesses

- The first model had no batches to the owner. Writing the source showed what it missed: a batch lands beyond a gap, a revocation drops it, the owner then fills the
  gap, and the source counts both. Receipts now name the live grant, and the model has that case (`STALE_GRANT`).
- That whatever a lander shows may be claimed. Below full width it shows a torn stripe. The simulator found that in 3 seeds of 400; a sink now claims only what it has stored.
- That a standby's status may stand for its end. `log read` stopped short until it asked linearizably.
- That one search could cover handoffs and gaps together. It did not end in 100 s, so there are two.
- That hedging makes a silent DR machine free. It does on one machine, but on [separate ones](fleet-runs.md) it cost 1.1 s once, for a reason not yet found.
- That a torn stripe would hold up no more logs than before. After a power cut with four DR hosts left off, one stream waited for them, and so did all 8 logs, where 1 to 3 had.
  [The cure](torn-stripes.md) is a shorter code.
