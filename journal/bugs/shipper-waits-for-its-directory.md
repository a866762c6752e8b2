# A primary below full width stopped shipping at its peer's first hiccup

**Found by** a model testing real processes. [Storing watermarks](source-forgets-a-watermark-when-its-log-moves.md) had brought it in, so no release has it.

**Showed** A primary of three nodes had a backlog, and lost a node. Its standby restarted, and was sent nothing more: it had 18 of 100 writes after a minute.

**Cause** The shipper stored the watermark when shipping failed, and waited for that edit. With too few nodes, a directory commits nothing.

**Fix** The watermark is not stored while nodes are lacking, and no edit is waited for longer than 200 ms. Only a change of the peer's filter is still awaited, since confirming rests on it, and only while the log can take writes.

**Test** `ReadsOnly.APrimaryShipsItsBacklogOnceItsPeerIsBack`.

**Wrong guesses** That a log which is open for writes can commit.

**Cost** None.
