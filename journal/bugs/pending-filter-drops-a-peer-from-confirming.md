# A filter that was not yet in effect dropped a peer from confirming

**Found by** a model that tested 0.4.0.

**Showed** After `peer set --prefix` with no reseed, the peer still kept every key. It went out of reach, and a log changed owner. Five of five writes of other keys were confirmed without it, and its promotion lost them.

**Cause** The copy's real filter was only in the owner's memory. An heir took the one in the settings.

**Fix** The log stores the filter that the peer told it. A reply waits for a peer if that filter or the one in the settings keeps its key, and for every key if none is known. See [who must hold a write](../who-must-hold-a-write.md).
Reading found two more of the kind. A peer that was added while a write waited was not awaited. And a receipt went on counting for a waiting reply after its watermark was withdrawn.

**Test** `ThirdSite.IsAwaitedForTheKeysThatItStillKeepsAfterTheLogMoves`, `FilteredSite.*`, `ConfirmingStories.AStandbyThatNeedsNoForceHasEveryConfirmedReply`, and three in `ConfirmingTest`.

**Cost** One edit of each log's directory for a filtered peer. Until the upgrade is finalized, a filtered peer that is down holds up all keys of a log that has moved.

**Wrong guess** That the stored filter should end with its era. A model that attacked the fix showed a dead filtered peer holding up all keys after a switchover.
