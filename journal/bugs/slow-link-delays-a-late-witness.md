# A slow link delayed the witness of a primary that was put back

**Found by** a model, on real processes.

**Showed** At 700 ms each way, a confirmed key read as nil for 32.9, 31.8 and 33.2 s after the link had healed. At 20 ms it did for 5.6 and 5.5 s.

**Cause** The question to a forked peer was dropped after a second, and asked again 5 s later with twice the patience.

**Fix** [The question waits for its answer](../doubts.md#the-late-witness).

**Test** `LostTail.ALateWitnessStopsAPrimaryWithinSomeRoundTrips`. The script on real processes gave 20.2 s, on a busy machine.

**What remains** The fork must be found first, by several new connections in a row. With 1.5 s each way, the simulated primary was not stopped within 23 s: its last complaint was that no node answered `mirror.locate`, whose first tries have 1.5 s. A second model let it run for ten minutes more, and it was still served. That timeout never grows, since only answers lengthen it. `OpenBug.ALateWitnessIsNotHeardInTimeOverAVerySlowLink` keeps the case.
