# A wait confirmed a payment that accept-loss had dropped

**Found by** a model testing the operator's tools.

**Showed** With shipping paused, a payment was acknowledged. The primary lost part of its log, and `accept-loss` took it back. Every kind of wait then answered 1 on the writer's own connection, and neither site had the key.

**Cause** Waits knew of dropped writes only by the cluster's era and demotions. An accepted loss changed neither, so other entries soon covered the old position.

**Fix** The owner counts the loss in the cluster's settings, after the log has closed and before it goes on. Waits then treat it as a rejoin: older connections get `UNBLOCKED`, and a missing key must be read first.
A `WAIT` at another node relies on that node having heard of the new settings.

**Test** `DroppedWrites.AnAcceptedLossEndsTheWaitsOfOlderConnections` for the waits, and `LostExtent.ALogGoesBackToBeforeEntriesThatNoTableHolds` for the count.

**Wrong guesses** None. A mark in the log alone would not reach a `WAIT` at another node.

**Cost** A field at the end of the settings, whose absence means none. Waits end even if the loss turns out to drop no entry.
