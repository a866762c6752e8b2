# One stream made Redis 8.10 and later refuse a whole export

**Found by** a model testing exports, with Redis 8.12.

**Showed** A group was made with an `ENTRIESREAD` above the stream's count. Redis then exited while it loaded the file.

**Cause** The count was written as it was, and newer loaders check it.

**Fix** An export or a dump has the smaller of the two counts.

**Test** `Dump.NoGroupHasReadMoreThanWasAdded`. The fix was not tried against Redis 8.10 itself.
