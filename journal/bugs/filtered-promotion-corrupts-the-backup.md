# A backup that went on from a promoted filtered standby restored a state that never existed

**Found by** a model testing backups on real processes, in 6 runs of 6.

**Showed** The standby's entries were laid over the primary's base. Deleted keys returned, and collections mixed old rows with new.

**Cause** A promotion removes the filter, and the node compared only the present filter with the chain's.

**Fix** The node ends a chain unless it has held the chain's keys ever since the chain's end. The agent also checks the chains that it finds. If 0.4.0 took one across, the agent ends it and marks it in the index, and a restore refuses its wrong times by name. Nothing in such a backup tells a filtered entry from a heartbeat, so it cannot be recognised until one run has asked that site, or a copy that the site seeded.

**Test** `CoveredWrites.NoChainGoesOnFromAFilteredCopyThatIsPromoted` and `CoveredWrites.AChainThatDidGoOnIsRefusedByNameOnceARunHasSeenThat`, which failed before. What is still open is shown by `OpenBug.AChainThatWentOnFromAFilteredCopyIsRestoredUntilARunHasSeenThat`.

**Cost** One more call for each log and run.
