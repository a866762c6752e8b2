# A landing stream kept its old level until it moved

**Found by** a model that attacked a change which has since been taken out.

**Showed** After `upgrade finalize`, the directories of landing streams stayed at the old level. So a stream did not note the damage that a scrub found, and its next owner knew nothing of it.

**Cause** Only a log's owner bound new settings. A stream took them at its takeover.

**Fix** A lander raises its directory's level within half a second, unless too few nodes are up. It leaves the other settings alone.

**Test** `Levels.ReachLandingStreamsThatDoNotMove`, which failed before. It checks the level. The lost note of damage is from reading.

**Cost** One edit of each stream's directory.
