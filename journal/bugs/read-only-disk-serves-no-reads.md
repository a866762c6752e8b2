# A read-only disk served no reads

**Found by** a model testing the disks.

**Showed** With four other nodes stopped, keys were unreadable though ten running holders had every block.

**Cause** Cause 13: every file was opened for writing.

**Fix** `Disk::OpenToRead`.

**Test** `FaultyDisk.AReadOnlyDiskServesWhatItHas`.

**Wrong guesses** The simulator missed it, since its read-only disks opened files for writing. They now refuse.

**Cost** None.
