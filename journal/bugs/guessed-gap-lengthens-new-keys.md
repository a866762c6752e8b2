# A guessed gap lengthened the lives of new keys

**Found by** a model reading [an earlier fix](second-promotion-believes-a-guessed-gap.md), and then shown in the simulator.

**Showed** A boot corrected DR's clocks, and it was promoted. Keys that were set in the next two minutes lived longer by the gap.

**Cause** New deadlines included a doubt that was certain to be dropped.

**Fix** They leave it out. Such a key gets a row `l` with no life, so it is served while older keys in the gap are refused.

**Test** `BootOfAStandby.AddsNoGuessedGapToTheLivesOfNewKeys`.

**Wrong guesses** Not doubting such a gap at all would show keys that had expired in it.

**Cost** A second row for those keys, and a lookup when they are read, during the doubt.
