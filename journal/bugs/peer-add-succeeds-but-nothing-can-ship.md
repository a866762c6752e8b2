# `peer add` succeeded for a peer that could not follow

**Found by** a model testing the mirror.

**Showed** The log had been trimmed past the peer's end. The verb exited 0, and nothing was ever shipped.

**Cause** Cause 2: any watermark was taken for success.

**Fix** Once the log is kept for the peer, the verb compares their ends. It exits 1 for a gap or a fork, and keeps the entry, whose filter the `rejoin` needs.

**Test** `test_adding_a_peer_again_changes_only_what_is_named_and_tells_if_it_cannot_follow`.

**Wrong guesses** None.

**Cost** None.
