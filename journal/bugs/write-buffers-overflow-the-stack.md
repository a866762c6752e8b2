# Piled-up write buffers overflowed the stack

**Found by** a model testing the state engine.

**Showed** With much memory and a small `storage.flush_size`, a scan killed the owner after 20,000 writes.

**Cause** Cause 11: frozen buffers were bounded in bytes, not in number, and a read recurses through all of them.

**Fix** At most 16 wait. Intake slows from 12 on, as it does when memory fills.

**Test** `RocksTest.FewBuffersWaitToBeStoredHoweverSmallTheyAre`.

**Wrong guesses** None.

**Cost** With such settings, writers wait for flushes sooner.
