# A new ruler put the site's time ahead, and keys expired early

**Found by** a model that recorded clients through faults, before any release had rulers.

**Showed** The node that kept the site's time restarted while its fellows stalled for 0.6 s. Each such restart put the time about 265 ms ahead, so a lock of 30 s was taken 1.6 s early.
Once, after an overloaded standby had restarted and been promoted, the dates of deadlines came 141 to 150 ms earlier.

**Cause** A node took its time from one slow answer, which is off by up to half of the call. If it then made its clock the ruler, that error became the site's.
In simulation, with calls 300 ms slow in one direction, the deaths of two rulers moved the time by 150 ms, and a restart of the site by 437 ms. The date was measured against the same estimate, and moved by 740 ms.
Either that or [the standby's lead](standby-gains-on-its-source.md) would explain the promotion. Which it was is not known.

**Fix** [A ruler begins at a proven lower bound](../clock-spread.md#where-a-new-ruler-begins), which slow answers and restarts leave alone. The date is measured against that too. A node whose bounds are wide never becomes the ruler of the same steady clock.

**Test** `SlowClockCalls.DoNotMove*` and `SlowClockCalls.ExpireNoKeyEarly*`, which failed before.

**Wrong guesses** That asking again would find a quick answer. And that it was enough to begin at the estimate less its error: that set the time back by up to 188 ms. And that a step back is harmless: a paused ruler woke and undid one, so a lock went 199 ms early.
