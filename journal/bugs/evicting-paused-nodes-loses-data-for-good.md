# `nodes evict` gave up a stripe's last blocks without a word

**Found by** a model testing the operator's tools.

**Showed** The three holders of a table were paused and evicted. They came back whole, but could not join, and every key gave an error.

**Cause** `evict` checked only that the nodes were marked down.

**Fix** It asks every log's owner first. It refuses if a takeover waits for one of the nodes, if a stripe cannot be read as things stand, or if a log
cannot tell within 20 s. `--accept-loss` overrides that.

**Test** `test_evict_refuses_the_last_blocks_without_consent`.

**Wrong guesses** None.

**Cost** An eviction takes a second longer. One that lets a waiting takeover go on needs the flag. It still cannot be undone.
