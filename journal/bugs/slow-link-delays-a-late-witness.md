# A slow link delayed the witness of a primary that was put back

**Found by** a model, on real processes.

**Showed** At 700 ms each way, a confirmed key read as nil for 32.9, 31.8 and 33.2 s after the link had healed. At 20 ms it did for 5.6 and 5.5 s.

**Cause** The question to a forked peer was dropped after a second, and asked again 5 s later with twice the patience.

**Fix** [The question waits for its answer](../doubts.md#the-late-witness).

**Test** `LostTail.ALateWitnessStopsAPrimaryWithinSomeRoundTrips`. The script on real processes gave 20.2 s, on a busy machine.

## A link that was slower still

**Showed** With 1.5 s each way, the simulated primary was still served ten minutes after the link had healed. On real TCP with 900 ms each way, DR had not caught up three minutes after a cut.

**Cause** The first question to a peer had 1.5 s. Only answers lengthened that, and none came in time.

**Fix** While a peer is silent, one of a node's knocks in every 3 s waits 8 s. It takes the place of a usual knock, and its turn among the first contacts. Large sites space them further. An answer that took over 1.5 s lengthens the next questions by twice its time, until a quick one comes or 15 s pass.

Two other ways were weighed, and not built. A timeout that doubles with each silence would be longest just when a cut heals, and knocks at one address share a call. If all calls waited long, none would time out soon, which is what has a dead connection replaced.

**Test** `LostTail.ALateWitnessIsHeardOverAVerySlowLink`, which was an expected failure with the same limit of 23 s, and `SilentPeer.IsFoundAgainThoughTheLinkComesBackVerySlow`, which was not run without the fix.

| Each way, in ms | 20 | 700 | 900 | 1,500 | 2,000 | 3,000 | 3,900 | 5,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds until the simulated primary stops | 0.9 | 4.6 | 6.2 | 11.0 | 11.9 | 20.7 | 25.2 | Not in 300 |

On real TCP with 900 ms each way, DR had caught up 18.4 s after a cut of 15 s. Each figure is of one run, and the real ones are from a busy machine. No primary was put back in those.

**What remains** The simulator has no connections, so it flatters the fix. On real TCP with 1.5 s each way, DR had still not caught up when the trial ended after 104 s. By the code, `TlsChannel` dials again after 2 s, so no connection is made over a longer round trip, and such a link is a cut one to Harbor. To go further, that limit, the 1 s for a ping and the 3 s for an acknowledgement would have to grow together. `OpenBug.ALateWitnessIsNotHeardIfARoundTripOutlastsEveryQuestion` is expected to fail at 5 s each way, in the simulator. No test keeps the lower limit of real connections.
