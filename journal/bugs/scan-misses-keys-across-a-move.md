# SCAN missed keys when a whole move fell between two calls

**Found by** a model testing the clients.

**Showed** Three of four nodes were scanned. The fourth was drained, and then answered that it had no keys.

**Cause** A node refused only for a second after it had lost a log.

**Fix** It also refuses once on each connection that is older than the loss, and always if it has no log left. A new connection made from an old slot
map to a node that still has logs sends the same bytes as one from a new map, so nothing can tell them apart. `HARBOR.SCAN` has no such gap.

**Test** `MovingLogsTest.ScanTellsOfAMoveThatFellBetweenTwoCalls`.

**Wrong guesses** None.

**Cost** One more refusal for each old connection after a move.
