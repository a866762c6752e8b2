# A standby aborts when a revocation is fenced

**Found by** a model testing the disks and takeovers.

**Showed** as a broken invariant in `LandedEntries::Offer`, when a delayed batch reached an owner whose revocation had just failed.

**Cause** `Revoke` left its flag set when it threw, and the sink answered the error and went on.

**Fix** A revocation that fails closes the log.

**Test** `Landing.ASinkWhoseRevocationIsFencedAnswersNoMoreBatches`.

**Wrong guesses** None.

**Cost** None.
