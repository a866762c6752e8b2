# A boot with right clocks expired keys, after one with clocks behind

**Found by** a model testing clocks.

**Showed** A primary booted with its clocks two hours behind, served, and booted again with right ones. Every key with an hour to live was gone on both
sites, though DR was right and answered at both boots. A promotion in place of the second boot did the same.

**Cause** A boot took the whole difference of its clocks for an outage. The peer's date agreed with the new one, so nothing was doubted, though two of
those hours were the correction.

**Fix** A primary's directory records how far its date is behind a peer's. A boot leaves that much out of the gap, or as much as the log's time was ahead
of the date, less what the peer shows to be still wrong. The promotion is mended by [the stored lead](standbys-date-expires-keys-at-a-promotion.md).

**Test** `BootWithClocksBehind.ExpiresNothingEarlyAtTheNextBootWithRightOnes`.

**Wrong guesses** Taking the peer's date at the first boot would expire keys if it is the peer that is ahead. The log's lead alone misses an error that
is smaller than the first outage.

**Cost** A field at the end of a directory's state and of its edits. A log whose time is rightly ahead of the date, as after clocks that were ahead
have been corrected, may not count a later outage, so its keys are late by at most that. So may one whose date was behind a peer that is now silent.
With no peer between the two boots, an error that the first
outage hid cannot be told from a longer second one, and keys that were set between them expire early by it.
