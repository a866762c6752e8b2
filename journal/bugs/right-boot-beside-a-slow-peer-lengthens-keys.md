# After a right boot beside a peer that was behind, new keys lived an hour too long

**Found by** a model testing the clocks. [An earlier fix](old-step-back-drops-a-primarys-outage.md) brought it.

**Showed** Both sites booted an hour behind, and the primary booted again with right clocks. A key that was given 10 s had 3488 s two minutes later.

**Cause** How far a boot had moved the date was judged by how far it was behind the peer's, which stops at 0. So the hour passed for an outage, and new deadlines included it. The peer's date then dropped it.

**Fix** The difference keeps its sign. The correction is at most what it would be with no peer.

**Test** `BootWithRightClocks.LengthensNoNewKeyBesideAPeerThatIsStillBehind`, which failed without the fix.

**Wrong guesses** None.

**Cost** None known.
