# A standby's mark covered a lander's unsure batch

**Found by** a model testing takeovers below full width.

**Showed** A `3x` standby withheld a batch whose stripes were torn. Its owner restarted, and the key was shown. After the loss of two disks and etcd, it read nil.

**Cause** An owner marked all that it had collected as committed, and an heir withholds nothing under a mark.

**Fix** A mark stops before the first unsure entry.

**Test** `UnsureKeysOfAStandby` now checks the mark in etcd, and failed before.

**Wrong guesses** None.

**Cost** None.
