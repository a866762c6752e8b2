# A standby that was told of its loss was promoted with no warning

**Found by** [a model](../testing-doubts-0.5.0.md), on real processes.

**Showed** A standby was put back whole, opened behind a cut, and fell below full width. Its source told it that it lacked confirmed entries, and died. It answered nil for those keys, and `promote` asked for nothing.

**Cause** Arrears merge what the source is sure of with what is only possible. An intact standby with a backlog has them too, so they could hold up no promotion. And the word was only in the owner's memory.

**Invariant** A site with an open log that was told that it lacks confirmed entries, and has not got them, is promoted only by force. No other site needs force on that account.

**Fix** The owner notes the source's reign and watermark in etcd. `promote` compares each log's end with its note, and names both positions. A note is never erased: it stops applying when the log reaches the position, or holds a later reign or another history. It is written at level 3 too, since 0.4.1 ignores the key.

**Rejected** A field in the directory cannot be stored below full width, which is the very case. Force for all arrears would burden an intact standby whose source had restarted. The model's `TOLD_IN_LOG` and `ALL_POSSIBLE` show both. Raising the pointer's mark would stop a log that can mend itself.

**Tests** `ForgetfulStandby.ThatWasToldWhatItLacksIsPromotedOnlyByForce` and `ThatGotWhatItLackedNeedsNoForce`, which both failed before, and `ThatWasNeverToldNeedsNoForce`.

**What remains**

- A standby may answer a probe before it asks, even one that has lost a node since it opened. Its source then lowers the watermark, and names the old one only as possible. If the source dies before it has shipped the entries, `promote` gives no warning. `OpenBugOfAStandby.ASourceThatLowersItsWatermarkFirstNeverTellsOfTheLoss` keeps the case. The tests above first healed the whole link, and one run in six then got no refusal. They now let only questions cross. The answer needs a field for the highest watermark ever seen, apart from the inherited end.
- The standby is still read without the entries once its source is silent, and `status` does not know of the note.
- The word is lost if the owner ends before etcd has it, or if etcd is lost or put back afterwards.
- A log that hears the word during its takeover is closed instead. It gives errors, and `promote` treats it as any closed log.
