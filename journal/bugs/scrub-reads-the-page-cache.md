# The scrub checked the kernel's cache, and not the disk

**Found by** a model testing the disks.

**Showed** A bit flipped beneath ext4 passed `harbor scrub`. After a power cut and two lost disks, keys were gone.

**Cause** Cause 13: the check was a buffered read.

**Fix** The holder drops the file's pages from the cache first.

**Test** `ScrubRound.ItReadsTheDiskAndNotTheCache`. Simulated disks can now rot beneath their cache.

**Wrong guesses** None.

**Cost** Each scrub reads from the disk what it may have found in memory before.
