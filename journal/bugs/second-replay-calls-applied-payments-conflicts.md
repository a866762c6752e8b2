# A second replay listed applied payments as conflicts

**Found by** a model that tested restores and replays.

**Showed** Each lost payment released a lock of one second. One replay applied all five. The next listed them all for settling by hand.

**Cause** The lock had expired, so its replayed delete had no effect, and the entry no longer looked like the lost write.

**Fix** A replayed entry [carries a mark](../notes-in-entries.md), whatever its effects.

**Test** `test_replays_harm_no_key_and_know_only_their_own_writes`, which failed before, and `Replays.KnowTheirOwnWritesThoughTheyHadOtherEffects`.
