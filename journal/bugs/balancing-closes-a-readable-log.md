# Below full width, a handoff closed a readable log

**Found by** a model testing storage below full width.

**Showed** Two of four `3x` nodes died, and a third restarted. The last one handed it an idle log, which then waited for the dead.

**Cause** An owner [keeps a log whose commit is stuck](stuck-log-is-handed-over.md), but an idle log has none. The heir had one holder that ran throughout, and needs two.

**Fix** An owner that hands a log or stream over with too few nodes first records its ends, as one that stops does.

**Test** `StuckLog.ThatIsIdleStaysReadableThroughAHandoff`, which failed before.

**Wrong guesses** None.

**Cost** One write to etcd for such a handoff.
