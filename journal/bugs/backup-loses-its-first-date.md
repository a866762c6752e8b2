# A date at the start of a chain was lost when the chain grew

**Found by** seed 25 of `BackupModelStories`, once new term ids had changed the sizes of its objects.

**Showed** A restore had the date of a base's last entry, and a moment later said that the backup lacked it. Nothing had been pruned. `list` does not offer the first 250 ms of a chain, so no listed time was lost.

**Cause** Of the terms that date alike, only the newest was asked where a date lies. They differ by some milliseconds, so a new term can put the date just before the oldest entry that is kept.

**Fix** If that finds nothing, the term that puts the date latest is asked too. The entry's own term still decides.

**Test** That seed, which failed before.

**Cost** One more read for a date that a log lacks.
