# A peer that stayed up can leave an outage unmeasured (open)

**Found by** a model testing [the measuring of gaps](../gaps.md).

**Showed** Keys that may have expired in an outage gave `CLUSTERDOWN`, though one site had stayed up. No answer was wrong. There are three cases:

- The standby is upgraded from 0.3.0 with no boot, and the primary boots into 0.4.0.
- The standby is upgraded so, the primary is lost before its own upgrade, and the standby is promoted.
- The peer is paused while the primary boots.

**Cause** In the first two, the lead that 0.3.0 stored is not carried into `Leads`. In the third, a paused peer is not probed, so the sites exchange no times.

**Fix** None yet. Converting the old lead, and exchanging times during a pause, should do. Resuming the peer ends the third case, and `harbor settle-outage` ends any of them.

**Test** `OpenBug.APausedPeerThatStayedUpMeasuresNoGap` is expected to fail. The first two cases have no test.
