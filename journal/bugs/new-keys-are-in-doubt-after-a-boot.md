# After a boot with no peer, keys that expire are refused for two minutes (open)

**Found by** a model testing the fix of clocks at a boot.

**Showed** A site booted with right clocks while DR was down. A lock that was taken after that, and had expired, could not be taken again:
`CLUSTERDOWN`. The entries of those minutes also carry the time from before the outage.

**Cause** [That fix](boot-with-clocks-ahead-expires-keys.md). A deadline does not say whether it was set before the boot, and entries keep the earlier
time so that nothing is dropped.

**Fix** None yet; the fix stays, since the bug that it replaced lost confirmed keys. Hiding such a key needs a mark in its row, and its deletion in
the log, or it would return if the clocks then proved wrong.

**Test** `test_a_lock_that_was_taken_after_a_boot_expires_with_no_peer_in_reach`, expected to fail.

**Wrong guesses** Counting short lives from the earlier time puts their deadlines in the doubted gap while they are still alive.

**Cost** None.
