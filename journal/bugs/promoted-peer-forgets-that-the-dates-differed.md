# A promoted peer forgot that the two sites' dates had differed

**Found by** a model that checked a record of clients' requests under wrong clocks.

**Showed** Both sites lost power, and DR was promoted. With DR's clocks 10 s behind, a key was served 9.9 s late. With the primary's an hour behind, `settle-outage --yes` counted an hour too much.

**Cause** The gap began at the old primary's date and ended at DR's. A term recorded only whether the primary's own machines denied its date.

**Fix** It also records a peer's denial, in the same flag. The dates then neither bound the gap nor settle it.

An attacking model then set a peer's clocks just one second off, and the flag began hundreds of terms. A denial now ends only 100 ms inside the tolerance. `Gap.ADenialAtTheEdgeOfTheTolerance...` fails without that margin.
It also cut the power just after a failover, when the heir had cleared the flag. A denial now stands until the owner has heard a peer. `Gap.IsNotSettledByADateThatThePeerDeniedToAnEarlierOwner` failed before.
A third model had one peer deny the date and another agree. The denial ended once the second was heard alone, after a failover or 10 s of the first's silence. The owner now keeps each peer's last date, and a denial ends only when every peer that is not paused has agreed. `Gap.IsNotSettledByADateThatASilentPeerHadDeniedThoughAnotherAgrees` failed before.
A fourth promoted the last site of a chain, which the primary never hears. A gap now also counts as denied if the lead that this site had stored puts the log's date over a second from its own. That needs no new field. `Gap.IsSettledByDatesAtTheEndOfAChainOnlyIfItsClocksHadAgreed` covers it. A site whose date is corrected between its boot and its promotion may deny the gap needlessly.
That model also booted the primary while the denying peer was down, which began a new spell and ended the denial. It now lasts through the reign. `LostDenier.*` failed before.

**Left** A switchover or a promotion still ends the denial of a silent peer, which is no peer of the new primary. A term would have to name who denied it. `OpenBugOfDenials.ASwitchoverEndsOne` shows this.
A fifth model found three more ways in which `settle-outage --yes` accepts a denied date, and expired a lease of an hour within seconds:

- The last site of a chain inherits an open gap, which the primary wrote without hearing it. It marks only a gap that it adds itself. It would have to mark inherited ones at its promotion. See `OpenBugOfDenialsInAChain.ItsEndSettlesAnInheritedGap...`.
- That site's clocks are corrected while it runs. Its date does not follow while its source agrees with the old one, so its stored lead shows no difference. It would have to store its denial, or pass it up the chain. See `OpenBugOfDenialsInAChain.ItsEndForgetsThatItsClocksWereCorrected`.
- A branch has no peers, so its denial ends once the denier is silent. It would have to take its parent's. See `OpenBugOfDenials.ABranchForgetsThatOfASilentPeer`.

They came in the last minutes before the release, so none of those changes was tried. Two refusals were added instead:

- A denial at any open gap now counts, not only at the first. That covers the chain's end if it boots again. `Gap.IsNotSettledByDatesIfALaterOpenOneWasDenied` failed before. If its processes only restart, the bug remains.
- `settle-outage --branch` asks the parent log, and refuses if that holds a denial of the outage, or a later one. `test_a_branch_is_not_settled_by_a_date_that_a_lost_peer_had_denied` failed before. The branch's log still forgets the denial, so it still bounds the gap by the dates.

Both may refuse dates that were right. The second also needs the parent log to answer. `--outage` with `--force` passes both.

**Test** `Gap.IsNotBoundedByADateThatThePromotedPeerDeniedBeforeIt`, which failed before. `Gap.IsNotBoundedByADateThatOneOfTwoPeersDenied` fails if only the last peer that was heard counts.

**Cost** If the sites' clocks differ by over a second and both lose power, all older keys with deadlines give errors until `settle-outage --outage` with `--force`. A denial also lasts while any peer is silent that has not agreed since, until that is paused or removed.

**Ended in 0.5.0** by [deleting `settle-outage`](../nobody-settles-an-outage.md), so no date expires a key. The four open cases went with it, and so did the tests of denials. `Gap.IsNotShortenedByTheSkewOf*` and `Gap.IsNotSettledForAnEarlierReleasesVerb` took their place.
