# All of a site's streams could stay on one node

**Found by** a model that tested real processes.

**Showed** One node owned four streams, so its death would have taken both streams of every log.

**Cause** Streams go to the nodes that stop last or start first, and nothing moved one from a fit owner. A node also chose its second stream whatever machine that was on.

**Fix** Once the members have settled, shared streams move apart, one at a time. A node's second stream is one on another machine than its first, if there is any.

**Test** `LandingStreams.ANodesTwoEndOnDifferentMachines` and `Landing.StreamsThatHaveMetOnOneNodeArePartedAgain`. The second fails without the moves.
