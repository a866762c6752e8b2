# Disks with no room for the smallest merge stay full (open)

**Found by** a model testing the store, and one that fixed [its find](deletes-use-up-the-room-for-merges.md).

**Showed** With less than an eighth of the reserve left, the space of deleted keys never returned. A load of small hashes that all expired within seconds took disks with a reserve of 8 MiB there, in four runs of five, and in two of three on 8abf69a, before the ration. `status` then wrongly says that a commit does not end.

**Cause** A merge writes before it frees, and stops at three sixteenths of the reserve. Logs learn of a disk's fullness some 200 ms late, and the ration of deletes counts entries, which are smaller than the rows of a deleted hash.
So a burst can still take the room for merges. So can other programs' files. With 64 tables in level 0, flushes then wait too.

**Fix** None. More space, or a higher `storage.disk_limit`, is the way out. The ration was the attempt: it slows the way there, but frees no disk that has arrived.

**Test** `OpenBugOfFullDisks.NothingIsFreedOnceNoMergeFits`, which is expected to fail.
