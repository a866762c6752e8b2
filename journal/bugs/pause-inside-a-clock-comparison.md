# A pause inside a comparison of clocks expired keys early

**Found by** a model that paused real processes at chosen places.

**Showed** A source's node was paused for 0.2 s as it heard its standby's time, and the primary was then lost. The promoted standby expired a key 171 to 193 ms early. After a power cut, the outage was measured short instead.

**Cause** The round trip was measured before steady time was read. A pause between the two gave bounds that were narrow and false.

**Fix** The trip is measured last. Two other pairs of readings, in the wait for an entry's time and in the lead after a gap, now have the safe order too.

**Test** `SteadyClock.IsComparedRightlyWhereverItsProcessIsPaused`, which fails with the old order.

**Wrong guesses** This place had been suspected for [an unexplained late key](returning-ruler-undoes-a-small-step.md), and dismissed because the window is microseconds.
