# Known damage was forgotten when its log moved

**Found by** a model that reviewed 0.4.0's design.

**Showed** The scrub found a corrupt copy, and the log's owner died before the rebuild. The copy stayed corrupt until the scrub's next round, a week later by default.

**Cause** Only the owner's memory had it.

**Fix** The directory notes the extents that have a corrupt copy. An heir checks their copies, and keeps each note until it has mended the extent or found it intact. Missing copies need no note, since every heir lists them.
At most 1,024 extents of a log are noted at a time. Nothing can be noted while too few nodes are up to commit. A note can be a second late, so the scrub's recorded place does not pass damage until that is mended or noted. An heir then finds it again.

**Second fix** The owner paused for a second after each note, so a crash forgot what a read or a scrub on demand had found meanwhile. The pause only bounds the cost of long lists, and is now a millisecond for each noted extent.

**Third fix** A crash before the note committed still forgot the damage, and below full width no note commits. Now a holder syncs a mark before it says that its copy has failed a check, and asks each later owner to check again.
Damage that a read finds is checked by its holder at once, and so marked. Only a crash between that read and the check forgets it, and the copy is then as if nobody had read it.
Listing a marked copy as missing would have needed no new message, but would count its sound parts as lost.

The same review held it against repair that an unfinished table is not rebuilt while it waits for space. Nothing was changed there. A merge gives its table up after at most 9 s, as `SlowTable.GivesItsSpaceBackIfFullDisksRefuseTheRest` shows.
A flush does wait, but its entries stay in the log until the table is whole. So no data has less margin meanwhile, and a rebuild would lack the same space.

**Test** `Scrub.DamageThatWasFoundIsMendedThoughItsLogMoves`, which was an expected failure. `ScrubRound.ItsPlaceDoesNotPassDamageUntilThatIsNoted` failed before too, and so did `Scrub.DamageIsNotedAtOnceThoughOtherDamageWasJustNoted`. `Scrub.ItsHolderRemembersDamageWhoseNoteHasNotCommitted` was an expected failure.

**Cost** Up to one edit for each copy that is found or mended, and at most 1,000 noted extents a second. While damage can be neither mended nor noted, each heir repeats the round from there.
