# A backup that went on from a promoted filtered standby restored a state that never existed

**Found by** a model testing backups on real processes, in 6 runs of 6.

**Showed** The standby's entries were laid over the primary's base. Deleted keys returned, and collections mixed old rows with new.

**Cause** A promotion removes the filter, and the node compared only the present filter with the chain's.

**Fix** The node ends a chain unless it has held the chain's keys ever since the chain's end. The agent also checks the chains that it finds. If 0.4.0 took one across, the agent ends it and marks it in the index, and a restore refuses its wrong times by name.

Nothing in such a backup tells a filtered entry from a heartbeat, so a whole standby's chain can have the very same bytes. A restore is therefore refused wherever a chain got a promotion from the promoted cluster itself, unless something shows that cluster whole.
That is its having given the chain's base, a round from it that is dated before the promotion, an agent's mark in the index, or the operator's `--unfiltered`. An agent stores its mark before the entries, so a kill leaves no doubt.

Two corners remained in 0.4.1, both of 0.4.0's runs. One was killed while it caught up from the filtered copy, before any log had reached the promotion. The other caught up in several rounds, with a clock so slow that those are dated before the promotion.
0.5.0 looks for no promotion and trusts no date. It [doubts every change of source](../old-data-in-doubt.md) below level 3.

**Test** `CoveredWrites.NoChainGoesOnFromAFilteredCopyThatIsPromoted` and the `CoveredWrites.AChainThat...` tests, of which the two for those corners were expected to fail before.

**Cost** One more call for each log and run. If 0.4.0 took a backup from the primary and went on only at the promoted standby, a restore needs one run of the agent, or `--unfiltered`, even if that standby had no filter.
