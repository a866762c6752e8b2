# A slow probe held the room that merges needed

**Found by** `FullDisks.KeepServingIfNoMergeFits`, which failed once on crowded cores, and then in none of 373 runs.

**Showed** After a round that should have freed a third of the full disks, they held as much as before.

**Cause** A probe looks up samples of a table, to learn how much of it is dead. Each lookup keeps all tables that it began with. If its thread stalled during a round on full disks, replaced tables stayed, the next merges did not fit, and the round left them out.

**Fix** A round that rewrites every table first waits for the probe under way, and starts no other.

**Test** With each probe made to hold its tables for 300 ms, four tests of `FullDisks` failed, in 10 of 15 runs. With the fix, none of 20 did. That delay is not in the tree, so only chance would show the bug again.

**Wrong guess** Waiting for the probe after the round mended only the test that had failed. Three others still lost merges during the round.
