# An heir waited for a lander that was still claiming its stream

**Found by** a directed test, when other changes shifted its timing.

**Showed** An owner and its lander died together, and the log opened after 1,070 ms in place of 64.

**Cause** A new lander answers heirs as soon as it has found the stream's end. A call that came after its claim, but before its takeover had begun, missed that. It waited for the stream to open, for up to a second.

**Fix** Such a call first waits for the takeover to begin.

**Test** `StreamCommit.AnHeirDoesNotWaitForItsStreamsNewDirectory` failed without it. It meets the race only by its timing.
