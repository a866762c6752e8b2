# Readers saw a large collection half restored

**Found by** the model that wrote `restore`, which left it as a caveat in the manual.

**Showed** A collection of over a MiB was emptied and filled in parts. Readers got the parts so far with no error, and after a kill they did so for good.

**Cause** A key may be larger than an entry. Its rows begin with its name, so it cannot be built elsewhere and swapped in.

**Fix** Until its last part, the key's deadline marks it as unfinished, and commands that use it get an error. It can still be replaced or deleted. The mark is in the header, so it reaches heirs, standbys, history and backups.
It is written from level 3 on, because a node of 0.4.0 would take it for a deadline.

A model that tested this fix found that `replay` dropped the mark, and that one such key stopped every restore or export of that time. A restore now skips and lists the key, and an export names it.

That repair made the mark one fixed deadline, which `replay` knew. Another tester then found that a key whose restore was killed gave errors for ever, even after its own deadline.
So the mark is now one bit beside the true deadline, and an export has it as a member of its own. `replay` therefore hides the parts of a whole lost restore too.

**Test** `Restores.ShowNoLargeKeyHalfDoneThoughTheyAreKilled`, `Replays.KeepAKeyHiddenThatALostRestoreHadOnlyBegun`, and `Restores.LeaveALargeKeyToExpireIfTheyAreKilled`, which failed before.

**Cost** The key gives errors while it is restored. After a kill it does so until the command is run again, or the key expires or is replaced.
