# Reads got no answer once the engine needed full width

**Found by** models testing storage and recording histories.

**Showed** With 13 of 14 nodes up and every stripe readable, reads of a log hung: after a failed replay, after a failed flush, and behind a full write buffer.

**Cause** Cause 7: an engine that may write needs a directory edit to open again, and a table to make room. Readers waited for it with no limit.

**Fix** A log that has applied nothing for 2 s, with work to do and too few nodes, closes and opens for reads. No read waits over 30 s for the state.

**Test** `StuckLog.IsOpenedForReadsIfItsEngineCannotGoOn`, which failed before.

**Wrong guesses** None.

**Cost** A read during a replay of over 30 s gets an error.
