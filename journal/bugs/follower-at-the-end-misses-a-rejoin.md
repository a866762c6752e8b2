# A follower that had printed nothing missed a rejoin

**Found by** a model reading `log read`.

**Showed** In a simulation, a reader that had only waited at a deposed log's end got no error after `rejoin` dropped that end. So `log read --follow` would skip the entries that took those positions.

**Cause** An empty page named no term for the next request to check.

**Fix** It names that of the log's last entry.

**Test** `Rejoin.IsNoticedByAFollowerThatHasOnlyWaitedAtTheEnd`.

**Wrong guesses** None.

**Cost** None.
