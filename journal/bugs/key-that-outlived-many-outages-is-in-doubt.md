# A key that had outlived 32 outages gave errors after its deadline

**Found by** a model testing expiry.

**Showed** After 34 measured outages, a key gave `CLUSTERDOWN` from its deadline on, for as long as the first two had lasted.

**Cause** A term kept only the sum of its older gaps, so nothing told how much of that came after a key was set.

**Fix** From level 3 it keeps their lengths, in about 8 bytes each, for 256 outages in all. A gap's share of a total is first narrowed by the dates; an attacking model found that missing.

**Test** `Gap.ThatIsForgottenStillCountsForAKeyThatOutlivedIt`, which was an expected failure, `Gaps.ThatWereSettledTogetherDoubtNoMoreOnceTheyAreForgotten` and `TimeModel.*`.

**Cost** Up to 2 KB in each term of a log that has had so many.

**Left** A key that outlives 256 whole-site outages, or 32 before `upgrade finalize`, still gives those errors. Every batch carries its term, so the list needs some bound.
