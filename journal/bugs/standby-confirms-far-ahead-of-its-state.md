# A standby confirmed writes for minutes while it could answer no read

**Found by** a model, once on starved cores with `flush_size=1MiB`. Another time both sites were called current, and the promotion then took 6 s.

**Cause** The bound on unapplied entries was 64 MiB of this owner's commits. It left out those from before a takeover, and said nothing of a slow engine.
It also held back only the background collection, and relied on the landers filling up. But each read collects too, and so emptied them.

**Fix** `Backlog` measures the wait in time, from positions, so inherited entries count. At 5 s the sink takes no more batches, and the grant is revoked.
`status` shows the wait, and a standby is not current while it is above 3 s.

**Options** Counting the inherited bytes would have stalled each takeover of a log with a full write buffer, since that replays about as much as the bound allows.
It would also have left the time unbounded. A shorter limit would turn a slow replay into lag, which a takeover must not do.

**Test** `UsableCopy.ConfirmationsPauseWhileApplyingIsFarBehind`, `UsableCopy.ABacklogFromBeforeATakeoverCounts` and `Backlog.*`.

**Wrong guesses** That the inherited bytes were the whole cause. The first test failed with no takeover.
