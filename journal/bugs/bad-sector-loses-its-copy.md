# One unreadable sector cost its whole copy

**Found by** a model testing the disks.

**Showed** Five such sectors in different stripes made a sealed extent unreadable. One in an open extent kept a `3x` log closed.

**Cause** Cause 13: a read failed whole, and readers ask for megabytes.

**Fix** The holder reads again page by page, and gives zeros for the bad ones, which the checksums reject. A takeover is told where they end, and
counts no holder as lacking a stripe that it could not read.

**Test** `BadSectors.OneInEveryCopyOfALogExtentLosesNoStripe`. `BadSectors.AHolderThatCannotReadTheLastStripeDoesNotLackIt` guards the fix.

**Wrong guesses** That such a holder can stay unheard. If only it took the last stripe, a `3x` log then waits for ever. After four like answers from a
disk that reads other files, the sector counts as damage: lacked, but no witness. The seeds now break sectors too.

**Cost** A new message, `blocks.salvage`.
