# A branch's log probed the cluster's peers

**Found by** the simulator, before any release had it.

**Showed** A branch at a deposed site refused writes for good, once the new primary had a branch with the same number.

**Cause** A primary's node probes its peers early for each log that it opens, by the cluster's settings. The peer's branch took the probe's news of a later reign as its own deposal.

**Fix** The node goes by the log's settings, and a peer refuses any message for a branch's log.

**Test** `Branches.OfTwoSitesNeverMeet`.
