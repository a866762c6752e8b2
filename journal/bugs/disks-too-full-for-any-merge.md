# Disks with no room for the smallest merge stay full (open)

**Found by** a model testing the store, and those that fixed [its](deletes-use-up-the-room-for-merges.md) [finds](expiring-hashes-use-up-the-room-for-merges.md).

**Showed** With no room for a merge, the space of deleted keys does not return. `EXPIRE` on every 20 kB string of full disks left them so for the 25 to 60 s that each of seven runs waited. In two, a read timed out too.

**Cause** A merge writes before it frees, and stops at three sixteenths of the reserve. A change of a long string's expiry is a few bytes in the log, which is what the ration of deletes counts,
but its flush writes the whole string again. Other programs' files can take the room too.

**Fix** None. More space, or a higher `storage.disk_limit`, is the way out, and `status` says so. The flushes that are due take the new space first: one more reserve was too little, and twice the disk's size was enough.

The ration was the attempt. It keeps deletes and expired hashes from getting there, but frees no disk that has arrived. Counting a string's size in it was considered, and not built:
the ration ends once there is any room, and the rest of the commands would then come at once.

**Test** `OpenBugOfFullDisks.NothingIsFreedOnceNoMergeFits`, which is expected to fail.
