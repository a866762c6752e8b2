# A slow first answer measured an outage short, so expired keys were served

**Found by** a model that paused a primary again and again as it met its standby after a power cut.

**Showed** Every earlier key was served 370 to 880 ms past its deadline.

**Cause** A gap is measured once, and is short by the delay of the quickest answer so far. Any round trip under a second counted as quick.

**Fix** It takes one under 100 ms, or else the best of 15 s. On a longer link, keys that may have expired give errors for those 15 s.

**Test** `Gap.IsNotMeasuredByAPeersSlowFirstAnswers`, which failed before.
