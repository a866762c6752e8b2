# `recover` fell back to an old directory

**Found by** a model testing losses past the tolerance.

**Showed** With the last directory wiped, an older one on two stale disks was taken, although later extents survived.

**Cause** Cause 14: `FindDirectory` looked only at directories.

**Fix** A table of a later epoch, or a later log extent with more entries than a takeover rewrites, puts the pointer in doubt.

**Test** `Witnesses.RecoverDoesNotFallBackToAnOldDirectory`.

**Wrong guesses** None.

**Cost** `recover` reads the log extents that the directory does not know.
