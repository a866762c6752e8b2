# A takeover just after a `rejoin` let the dropped fork back in

**Found by** a model reading the code.

**Showed** In a simulation, a site with two sources rejoined, and its log's owner restarted before the primary had shipped. The other source, a standby, then shipped the dropped entries again.

**Cause** Only the owner that saw the `rejoin` knew that the primary must ship first.

**Fix** In a cluster that has ever rejoined, each new owner lets the primary go first, if that says that it ships here.

**Test** `TwoSources.AStandbyDoesNotShipAgainTheForkThatARejoinDropped`.

**Cost** After a takeover there, a standby's entries wait for one question to the primary, or 1.5 s if that is silent.
