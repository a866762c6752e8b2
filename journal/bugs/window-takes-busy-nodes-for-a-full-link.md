# Shipping took busy nodes for a full link, and lag grew without bound

**Found by** `bench/targets.py overload`, and unpaced fills on separate machines.

**Showed** On a link with no cap, the worst lag grew by about half a second each second, to 18 s.

**Cause** The window narrowed for any delay above 40 ms, though late loops and the sink's own commits made it. A sink's commits were no larger than the source's, but slower.
Once a backlog had left memory, it was read, unpacked and compressed again one batch at a time.

**Fix** See [twice the peak](../twice-the-peak.md).

**Test** `Window.StaysAsWideAsItsWritesNeedWhenNodesAreLate`, `Pacing.ABurstKeepsUpThoughBusyNodesDelayEveryBatch`, `Pacing.ASlowerSinkKeepsUpWithASourceWhoseCommitsAreFull`
and `Pacing.ABacklogThatHasLeftMemoryShrinksBesideABurstThoughReadsAreSlow`.
