# A replay deleted a key that both sites had kept

**Found by** a model that tested restores and replays.

**Showed** A cut-off primary gave a confirmed key a deadline, and lifted it in time. A replay after that date deleted the key, and listed the second write as unfit.

**Cause** Each lost write was judged alone by the present time, though the next had followed it within seconds.

**Fix** A write gets the latest deadline that its key went on to have, and is withheld if the write that gave that deadline is. If even that has passed, the key is deleted, and the write's other keys get their changes.
So a key that is amended, expires and is made anew is now replayed too. The exported row of an expired string no longer deletes a collection of the same name.

**Test** `test_replays_harm_no_key_and_know_only_their_own_writes`, which failed before, `Replays.DeleteNoKeyByADeadlineThatWasPutOff`, `Replays.FollowAKeyThatIsAmendedExpiresAndIsMadeAnew` and `Replays.DeleteNoCollectionByTheRowOfAnExpiredString`.
