# A suspended `switchover` deposed a primary whose writes had been resumed

**Found by** a model testing the changes of role.

**Showed** `promote` had ended the pause. The command then promoted its target on a stale drain, lost acknowledged writes, and exited 0.

**Cause** Cause 1: the promotion had no condition, and even raised its era above any that the target had heard of.

**Fix** [Each step is signed](held-up-rejoin-empties-the-primary.md), on both clusters. The heir's reign is fixed before the pause, and `promote` on the paused
cluster takes a later one, in case that promotion is already on its way.

**Test** `HeldUpSwitchover.NeverDeposesAPrimaryWhoseWritesWereResumed`.

**Wrong guesses** None.

**Cost** One more read of etcd within the pause.
