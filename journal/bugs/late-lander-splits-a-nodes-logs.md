# A late lander split a node's logs over two messages

**Found by** the tests.

**Showed** 190 messages crossed the link where 120 would do.

**Cause** Each log kept its own note of a late lander, so some went to the second stream for a second and others did not.

**Fix** The node keeps that note.

**Test** `ShippingByNode.TakesOneMessageATickForAllLogs`.
