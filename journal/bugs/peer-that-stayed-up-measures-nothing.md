# A paused peer that stayed up left an outage unmeasured

**Found by** a model testing [the measuring of gaps](../gaps.md).

**Showed** Keys that may have expired in an outage gave `CLUSTERDOWN`, though the peer had stayed up. No answer was wrong.

**Cause** Sites compared times only when entries were about to be shipped. So a peer that was paused, full, at a lower level or in need of a seed measured nothing.

**Fix** The source takes the times from every probe of a standby that shares its history. A probe also carries the source's times, or the peer could not measure a second outage. A peer on 0.4.0 ignores those, and measures only the first.

**Test** `Gap.IsMeasuredByAPausedPeerAndSoIsTheNext`, which failed before.

**Cost** Up to 300 bytes in a probe.

**Left** A standby that comes from 0.3.0 [has no lead](standby-from-0.3.0-has-no-lead.md) until it hears its primary.
