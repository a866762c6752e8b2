# An heir waited for a lander that only it could not reach

**Found by** a model that cut pairs of nodes, before any release had commits through streams.

**Showed** Two of twelve nodes could not reach each other, and one was a lander. The other inherited a log, which stayed closed until the cut healed. On a standby, also in 0.3.0, the same cut stopped a log's reads and its shipping.

**Cause** A takeover needs only a quorum of holders, but every lander of its grant. The two nodes did not ping each other, so neither was marked down, and the heir asked the same way for ever.

**Fix** If a lander is silent but not marked down, the request also goes through another node, a different one each time. The lander cannot tell it from a late request, so no rule changes. Such a takeover takes 2 s longer.

**Test** `StreamCommit.AnHeirCollectsFromALanderThatOnlyOthersReach`.
