# `promote` keeps its log for the wrong cluster

**Found by** a model testing three sites.

**Showed** A standby had its first copy from another standby, which was then retired. Once promoted, it shipped to the retired site, and trimmed the log that the old primary needed.

**Cause** A log recorded its origin only when a term began.

**Fix** The primary becomes the origin as soon as it ships. Another source does once the origin has been quiet for 10 s and, if that is the primary, has said that it has removed this peer. Where logs differ, `promote` prefers the primary. `status`, following users and the choice of witnesses read the same record.

**Test** `TwoSources.APromotionKeepsTheLogForThePrimaryThoughOnlyTheStandbyShippedOfLate`, `TwoSources.TheSourceIsThePrimaryUntilThatRemovesThePeer`, and `FIRST_ORIGIN` in `sites.pml`.

**Wrong guesses** At first a pause counted as a removal. A model testing the fix showed that a paused copy then forgot its primary.

**Cost** A change of source revokes the log's grant once, and commits one edit.
