# Readers saw a large collection half restored

**Found by** the model that wrote `restore`, which left it as a caveat in the manual.

**Showed** A collection of over a MiB was emptied and filled in parts. Readers got the parts so far with no error, and after a kill they did so for good.

**Cause** A key may be larger than an entry. Its rows begin with its name, so it cannot be built elsewhere and swapped in.

**Fix** Until its last part, the key's deadline marks it as unfinished, and commands that use it get an error. It can still be replaced or deleted. The mark is in the header, so it reaches heirs, standbys, history and backups.
It is written from level 3 on, because a node of 0.4.0 would take it for a deadline.

A model that tested this fix found that `replay` dropped the mark, and that one such key stopped every restore or export of that time. The mark is now one fixed deadline, which `replay` knows. A restore skips and lists the key, and an export names it.
While `replay` repeats a whole lost restore, readers can still see its parts.

**Test** `Replays.KeepAKeyHiddenThatALostRestoreHadOnlyBegun` and `Restores.ShowNoLargeKeyHalfDoneThoughTheyAreKilled`.

**Cost** The key gives errors while it is restored, and after a kill until the command is run again, even past its own deadline. `HARBOR.LOG` shows a deadline in the year 9999 for its earlier parts.
