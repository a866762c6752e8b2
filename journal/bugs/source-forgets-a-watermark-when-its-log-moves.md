# A source forgot its peer's watermark when its log moved (partly open)

**Found by** the simulator, and again by a model that reviewed 0.4.0's design.

**Showed** A standby's disks all lost a confirmed tail, and the source's log changed owner before the standby was back. The standby asked what it had confirmed, was told nothing, and served the short log.

**Cause** Watermarks were only in the owner's memory.

**Fix** The log stores the position before a handover, and when shipping has begun to fail. It serves only as a witness: no wait or trim rests on it. A lower answer from the peer lowers it before anything more is shipped.
An owner that crashes before it has noticed the peer's silence still takes the last watermark with it. Storing it at intervals would cost every idle log a commit, and only narrow that gap.
So an owner that has no watermark says where its log ended when it took over, since the peer can have confirmed no more. A standby whose holders have all restarted is not read until it has that much.
That wait ends once no entry has come for 5 s, since a lost source must not block reads, or after a minute. It needs no level, and does not hold up a promotion.

Seed 7107913 of 0.4.0 was this bug: most of a relay's disks went back, and its source's log was handed off a second later.

**Open** A model testing real processes found that the wait ends early beside a live source: if the standby's log moves, or one entry takes over 5 s to arrive. The Spin model has neither a second owner nor a timer.
The position owed should be stored with the log, and the wait should end only when the source stops answering. Neither has been tried. `OpenBug.AStandbyIsReadShortIfEntriesComeSlowlyOrItsLogMoves` shows both.

**Test** `LostTail.ASourceRemembersWhatWasConfirmedWhenItsLogMoves`, `LostTail.AStandbyCatchesUpBeforeItIsReadIfItsSourceForgotTheWatermark`, and `testkit/model/arrears.pml`.

**Cost** It needs level 3. One edit of the directory for each peer at a handover, before the writes pause. After both sites restart, a standby with a backlog is unreadable for up to a minute.
