# A standby that was told of its loss was promoted with no warning

**Found by** [a model](../testing-doubts-0.5.0.md), on real processes.

**Showed** A standby was put back whole, opened behind a cut, and fell below full width. Its source told it that it lacked confirmed entries, and died. It answered nil for those keys, and `promote` asked for nothing.

**Cause** Arrears merge what the source is sure of with what is only possible. An intact standby with a backlog has them too, so they could hold up no promotion. And the word was only in the owner's memory.

**Invariant** A site with an open log that was told that it lacks confirmed entries, and has not got them, is promoted only by force. No other site needs force on that account.

**Fix** The owner notes the source's reign and watermark in etcd. `promote` compares each log's end with its note, and names both positions. A note is never erased: it stops applying when the log reaches the position, or holds a later reign or another history. It is written at level 3 too, since 0.4.1 ignores the key.

**Rejected** A field in the directory cannot be stored below full width, which is the very case. Force for all arrears would burden an intact standby whose source had restarted. The model's `TOLD_IN_LOG` and `ALL_POSSIBLE` show both. Raising the pointer's mark would stop a log that can mend itself.

**Tests** `ForgetfulStandby.ThatWasToldWhatItLacksIsPromotedOnlyByForce` and `ThatGotWhatItLackedNeedsNoForce`, which both failed before, and `ThatWasNeverToldNeedsNoForce`.

## The probe came first

**Showed** A standby could answer a probe before it asked. Its source then lowered the watermark, and named the old one only as possible. If the source died, `promote` gave no warning.
Even a standby that had been told was read without the entries once its source was silent, and `status` said that it `would serve at once`.

**Cause** The source gave up the only record of the loss before the standby had one. And `status` had its own, shorter list of `promote`'s refusals.

**Invariant** A source lowers a watermark only on the answer to a probe that named it, and a log that is short of it answers only once etcd has the note.

**Fix** The probe carries the watermark. While etcd is down, the standby answers that its copy cannot be relied on, which withdraws the watermark and keeps the figure. An early probe names none, so an answer to it that is below the stored watermark is asked for again.
An owner that inherits arrears reads the note, and silence excuses nothing until it has. `promote` and `status` now call one function, `WhyMayLack`.

**Rejected** We had planned a field in `Recalled` for the highest watermark ever seen. That figure is in one owner's memory, and it reaches the standby only if that asks. A source that dies after its probe, or whose log moves, would still have told nothing.

**Cost** A standby that has lost entries gets none while its etcd is down. One whose source is gone for good gives errors until it is promoted by force.

**Tests** `ForgetfulStandby.ThatAnsweredAProbeBeforeItAskedIsPromotedOnlyByForce`, `LetsItsSourceForgetNothingThatEtcdLacks` and `ThatWasToldWhatItLacksIsNotReadShortOnceItsSourceIsGone` failed before. The model has `PROBE_UNTOLD` and `TOLD_EXCUSED`. Each dry run in `unawaited_test.cc` now checks that the log's status agrees. That showed one more difference: only `promote` asked third sites for the primary's word. A standby whose source is silent now asks them too, and stores the answer.

**What remains** These need a second loss of the evidence, and so are [a loss that leaves no trace](../../docs/concepts/guarantees.md#a-loss-that-leaves-no-trace).

- The source's owner crashes with a watermark that it has not stored, before it has reached the standby.
- The standby's etcd is lost or put back after the note, and before the entries have come.
