# The last site of a ring loses a primary whose nodes were all replaced (open)

**Found by** seed 311, on the commit "Record the checks of outages without settling". Later commits changed that seed's story.

**Showed** In a ring of three sites, every node of the primary that the last site knew was replaced. `upgrade finalize` there was refused for good, since its peer did not answer. Nothing was lost.

**Cause** A site tells its addresses to its source and to its peers. The last site of a ring is neither for the primary, though the primary is its peer. The code is as in 0.4.1.

**Tried** Taking the addresses from the primary's word, which reaches every site. The seed still failed. A word gets new addresses only when the primary's settings change.

**An idea** A site whose peer is silent could ask its own source where that peer is.

**Test** `OpenBug.TheLastSiteOfARingLosesAReplacedPrimary` is expected to fail.
