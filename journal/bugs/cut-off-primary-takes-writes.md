# An old primary that was cut off went on taking writes

**Found by** a model that tried Harbor as an adopter would.

**Showed** after a promotion behind a cut, the old primary acknowledged over 4,000 payments, and `replay` could apply none. A standby that had been paused behind a cut was promoted with no warning, and lacked confirmed writes.

**Cause** To each of two sites, a cut looks just like the other's death.

**Fix** A [witness at a third site](../witness.md). A pair without one behaves as before, since no rule can do more there without stopping the primary whenever DR is away.

**Test** `Fence.AnOldPrimaryThatIsCutOffTakesNoWrites` and `Fence.AnHeirThatNeverHeardOfItsPauseOrRemovalIsNotPromoted`. `StatedLimit.AnOldPrimaryThatIsCutOffGoesOnTakingWrites` has the same steps without a witness, and still shows the write.

**Cost** A primary that loses both other sites within about 15 s stops. A promotion takes 4.4 s longer.
