# One transaction for many nodes' marks

**Problem.** A site made up to 50 transactions a second for its [marks](lost-tails.md), one for each node. They were four fifths of etcd's work.
At 40 a second, etcd's three members took half a core, against a twelfth when idle. So a transaction cost about 10 ms, and one with eight marks only a tenth more.

| Option | Verdict |
| --- | --- |
| Rarer marks | In a trial, etcd's 24 µs a write became under 5. But disks could then forget ten times as much unnoticed. |
| `GOMAXPROCS=2` for etcd | 15% less under load, in one run of both at once. A large site's etcd needs its cores. |
| A collector asks 64 owners, and writes one record | Built [after 0.2.0](after-0.2.0.md): 0.5 of a core became 0.1. But marks paused while the collector was dead or cut off, a damaged record counted as empty, and takeover had one more record to judge. |
| **Nodes send their transactions to a gatherer, which commits them as one** (6cab67f) | Chosen. No record, condition or rule of takeover changes. |

**The invariant.** A mark takes effect only if its owner's own transaction would have at that moment. Each part keeps its conditions: the owner's epoch, the old pointer, and the contents of etcd that its sender joined.
So a late, repeated or misdirected one does nothing. A sender believes only "applied, and every record passed its check". On any other answer, or none within a quarter of the interval and at least 100 ms, it commits alone.

Rounds fall on the site's clock, and the gatherer waits 20 ms. The interval used to be drawn from 0.75 to 1.25 times its mean, and is now exact, so the oldest mark is younger than before.
While a gatherer is silent, a round of a small site is up to 50 ms later than the latest used to be.

**Result.** Ten simulated nodes make 5 transactions a second, not 50. On 8 real nodes with a log each, the primary's etcd went from 0.34 to 0.5 of a core to 0.14 to 0.19, in runs at different times.

**Wrong guess:** that further marks are nearly free. With 80 logs, etcd still took 0.33 to 0.4 of a core, which is about 0.6 ms a mark. Each reads two records back, and a second member reads them again.
A site makes 500 at most. Reading back only the owner's record might save a third, and was not built.

One part whose condition fails sends its whole group to etcd alone, for that round. That happens about once for each takeover from a live owner.
