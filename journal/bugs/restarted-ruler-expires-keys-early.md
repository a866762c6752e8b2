# A restarted ruler put the site's time ahead, and keys expired early (partly open)

**Found by** a model that recorded clients through faults, before any release had rulers.

**Showed** The node that kept the site's time restarted while its fellows stalled for 0.6 s. Each such restart put the time about 265 ms ahead, so a lock of 30 s was taken 1.6 s early.

**Cause** The node took its time from one slow answer, which is off by up to half of the call. It then made its clock the ruler at once, just because its error was large, and a ruler has no error.

**Fix** Before it does so, it asks its fellows again, up to three times or for 5 s, and takes the most exact answer. If all of those are slow too, the error of the best one still becomes the site's: with every node stuttering, deadlines came 9 to 52 ms early in five runs of eight.

**Test** `SteadyClock.IsNotPutAheadByARulerThatRestartsWhileItsFellowsStall` and `OpenBug.ARulerThatRestartsWhileEveryAnswerIsSlowPutsTheTimeAhead`.

**Tried and reverted** Beginning a new ruler at the earliest that the time can be. No key was then early in eight runs, but two were late by 123 and 188 ms.
And once, when a twin took a log over, its entries' dates went back by 54 ms, which `harbor chaos` refuses. That this change caused it is inferred from the size of the step, and was not traced.
