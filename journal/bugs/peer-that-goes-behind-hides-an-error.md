# A right boot expires keys early if the peer had gone as far behind

**Found by** a model running `ExpiryStories`, the random simulation of clocks.

**Showed** An outage hid that the primary had booted 100 s behind, which DR saw. DR then booted as far behind. The primary booted with right clocks, and keys that were set between its boots expired 100 s early.

**Cause** A log keeps only the latest comparison of the dates, and by that they agreed.

**Fix** Dates no longer measure an outage. It is [a gap](../gaps.md), and a key that may have expired in it gives an error until a peer or an operator measures it.

**What 0.3.0 thought of a fix** None can exist. The same readings arise if DR was ahead, its boot corrected that, and the primary was then off for 100 s. There the keys are due.

**Test** `BootWithRightClocks.ExpiresNothingEarlyThoughThePeerHadGoneAsFarBehind`, which 0.3.0 was expected to fail.

**Wrong guesses** Keeping the largest difference ever seen would make a right primary drop all its outages, once a peer had booted ahead.
