# The round `slow-disks` left promises unobserved

**Found by** a model running the testbed's rounds on 0.2.0.

**Showed** It failed with `no-early-trim` unobserved, and later with no finished scan. No promise was broken.

**Cause** The test was wrong. `no-early-trim` needs a watermark that stands still, and commits go around a slow disk. A scan of a node's keys took longer than the time between two faults.

**Fix** After all of its faults, the round caps two of the primary's disks, cuts the link and makes checkpoints. Every round that still records ends its load and awaits a scan of each site.
The earlier faults, loads, seeds and limits are the same. A model that wrote none of it found the cut link stricter; the wait for scans has had no such review.

**Test** The round itself, which passed in one run with every promise observed that it demands. The other rounds were not run with the new wait.

**Wrong guesses** Demanding scans that also begin after the faults made `busy-log` wait 334 s, so a scan that is under way counts.

**Cost** The round takes about 10 s longer, and each round waits for its scans.
