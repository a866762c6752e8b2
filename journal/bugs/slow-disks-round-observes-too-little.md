# The round `slow-disks` left promises unobserved

**Found by** a model running the testbed's rounds on 0.2.0.

**Showed** It failed with `no-early-trim` unobserved, and later with no finished scan. No promise was broken.

**Cause** The test was wrong. `no-early-trim` needs a watermark that stands still, and commits go around a slow disk. A scan of a node's keys took longer than the time between two faults.

**Fix** After all of its faults, the round caps two of the primary's disks, cuts the link and makes checkpoints. Those faults and the load stay until one more scan ends.
The earlier faults, loads, seeds and limits are the same. A model that wrote none of it found the cut link stricter; the wait for scans has had no such review.

**Test** The round itself, which passed in one run with every promise observed that it demands. The other rounds are as in 0.2.0.

**Wrong guesses** At first every round ended its load and awaited scans. A [review](../test-changes.md#a-models-review-of-the-changes-from-5df8414) found that weaker, since a quiet scan then met the demand for one.

**Cost** The round takes longer: its link was cut for 61 s, of which 36 were the wait for a scan.
