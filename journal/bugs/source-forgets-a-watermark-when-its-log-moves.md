# A source forgot its peer's watermark when its log moved

**Found by** the simulator, and again by a model that reviewed 0.4.0's design.

**Showed** A standby's disks all lost a confirmed tail, and the source's log changed owner before the standby was back. The standby asked what it had confirmed, was told nothing, and served the short log.

**Cause** Watermarks were only in the owner's memory.

**Fix** The log stores the position before a handover, and when shipping has begun to fail. It serves only as a witness: no wait or trim rests on it. A lower answer from the peer lowers it before anything more is shipped.
An owner that crashes before it has noticed the peer's silence still takes the last watermark with it. Storing it at intervals would cost every idle log a commit, and only narrow that gap.
So an owner that has no watermark says where its log ended when it took over, since the peer can have confirmed no more. A standby whose holders have all restarted is not read until it has that much.
The takeover stores that position in its first commit. The wait ends sooner only if the source is silent for 5 s, since a lost source must not block reads, or says that it will ship no more. It does not hold up a promotion.

Seed 7107913 of 0.4.0 was this bug: most of a relay's disks went back, and its source's log was handed off a second later.

**Wrong guess** The first wait was in the owner's memory, and ended after 5 s with no entry, or after a minute. A model testing real processes read a short log beside a live source in both ways. `LostTail.AStandbyIsNotReadShortIfEntriesComeSlowlyOrItsLogMoves` failed for both.

**What remained in 0.4.1** A standby was read short after a minute with no entry, [after 5 s below full width](standby-is-read-short-while-its-nodes-start.md), past a stream's doubt below full width, and for good once its source had been silent.
We had tried no limit, and a model then found an intact standby unreadable on a link that opened only one way.

**Second fix** [Only the source ends the wait](../doubts.md#arrears), and its silence suspends it. The standby on a one-way link needs `peer pause`.

**Test** `LostTail.ASourceRemembersWhatWasConfirmedWhenItsLogMoves`, `LostTail.AStandbyCatchesUpBeforeItIsReadIfItsSourceForgotTheWatermark`, `ForgetfulStandby.*`, `NarrowStandbysStream.*`, and `testkit/model/arrears.pml`.

**Cost** It needs level 3. One edit of the directory for each peer at a handover, before the writes pause. After both sites restart, a standby with a backlog is unreadable until it has that, and `status` says so. `peer pause` at the source ends the wait.
