# A source forgot its peer's watermark when its log moved

**Found by** the simulator, and again by a model that reviewed 0.4.0's design.

**Showed** A standby's disks all lost a confirmed tail, and the source's log changed owner before the standby was back. The standby asked what it had confirmed, was told nothing, and served the short log.

**Cause** Watermarks were only in the owner's memory.

**Fix** The log stores the position before a handover, and when shipping has begun to fail. It serves only as a witness: no wait or trim rests on it. A lower answer from the peer lowers it before anything more is shipped.
An owner that crashes before it has noticed the peer's silence still takes the last watermark with it. Storing it at intervals would cost every idle log a commit, and only narrow that gap.

**Test** `LostTail.ASourceRemembersWhatWasConfirmedWhenItsLogMoves`.

**Cost** It needs level 3. One edit of the directory for each peer at a handover, before the writes pause.
