# No test saw whether the journal's writes were synced

**Found by** a model reading the known issues.

**Showed** A journal without `O_DSYNC` would have passed every power cut.

**Cause** The tests' power cuts keep whatever has reached the disk.

**Fix** None was needed in the product.

**Test** `DirectFile.EachWriteThatPassesTheCacheIsAlsoSynced` reads the open file's flags, and failed with the flag removed.

**Wrong guesses** None.

**Cost** None.
