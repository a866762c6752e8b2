# One disk that took no writes kept a log from opening

**Found by** models testing storage and disk faults.

**Showed** With exactly k+m nodes up and one disk read-only or hung, a takeover never ended, so nothing could be read.

**Cause** Cause 7: full width counted the nodes that were up, and opening an extent was tried for ever.

**Fix** Opening gives up after 5 s, and the takeover then serves reads. It opens for writes again once a trial extent has been taken.

**Test** `StuckLog.IsOpenedForReadsWhileOneDiskTakesNoWrites`, which failed before.

**Wrong guesses** Going by errors would miss a disk that hangs.

**Cost** Such a takeover takes 5 s longer than one with the node down.
