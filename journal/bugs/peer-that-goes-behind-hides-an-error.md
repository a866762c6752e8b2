# A right boot expires keys early if the peer had gone as far behind (open)

**Found by** a model running `ExpiryStories`, the random simulation of clocks.

**Showed** An outage hid that the primary had booted 100 s behind, which DR saw. DR then booted as far behind. The primary booted with right clocks, and keys that were set between its boots expired 100 s early.

**Cause** A log keeps only the latest comparison of the dates, and by that they agreed.

**Fix** None can exist. The same readings arise if DR was ahead, its boot corrected that, and the primary was then off for 100 s. There the keys are due.

**Test** `OpenBug.ARightBootExpiresKeysEarlyIfThePeerHadGoneAsFarBehind`, which is expected to fail. `ExpiryStories` excuses early expiry by the primary's error where two sites are behind at once.

**Wrong guesses** Keeping the largest difference ever seen would make a right primary drop all its outages, once a peer had booted ahead.
