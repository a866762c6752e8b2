# RENAME refused a hash far below the limit

**Found by** a model testing the clients.

**Showed** A hash of 500,000 short fields, 7 MB in all, was said to exceed 32 MiB.

**Cause** 64 bytes of bookkeeping for each field were counted as part of the entry.

**Fix** Only the entry's bytes count. The memory is bounded by a stated limit of 524,288 fields, which is more than any hash had that could be renamed
before.

**Test** `ScriptsTest.AnyHashThatOneCommandWroteCanBeRenamed`.

**Wrong guesses** None.

**Cost** None.
