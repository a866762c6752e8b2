# A restarted ruler put the site's time ahead, and keys expired early (partly open)

**Found by** a model that recorded clients through faults, before any release had rulers.

**Showed** The node that kept the site's time restarted while its fellows stalled for 0.6 s. Each such restart put the time about 265 ms ahead, so a lock of 30 s was taken 1.6 s early.

**Cause** The node took its time from one slow answer, which is off by up to half of the call. It then made its clock the ruler at once, just because its error was large, and a ruler has no error.

**Fix** Before it does so, it asks its fellows again, up to three times or for 5 s, and takes the most exact answer. That was not enough: with every node stuttering, deadlines came 9 to 52 ms early in five runs of eight. So the new ruler also begins at the earliest that the time can be.

**Still open** The time can then fall behind by a round trip. And before that second change, deadlines once came 141 to 150 ms early after an overloaded standby had restarted and been promoted. That is not traced.

**Test** `SteadyClock.IsNotPutAheadByARulerThatRestartsWhileItsFellowsStall` and `SteadyClock.IsNotPutAheadByARulerThatRestartsWhileEveryAnswerIsSlow`.
