# `replay` applied half of a lost transaction that the export had as rows

**Found by** a model testing the operator's tools on real processes, in 3 runs of 3.

**Showed** A lost transfer had been trimmed, and the new primary had since written one of its two keys. `replay` made the credit, and left out the debit. Where later lost writes were still entries, it called them unfit, though nothing conflicted.

**Cause** Each key's rows were a write of their own, and came after the entries that build on them.

**Fix** All that a trimmed log tells of one slot is joined into one write, which has the last effect on each row. Such a write can now also change a stream into another type, or reuse its ids. New exports mark those lines. In one from 0.4.0, a row that no entry amends shows that the log was trimmed.

That sign is missing if later entries wrote every key of the trimmed transaction. Such an export is the same as one whose first positions were heartbeats. So new exports mark every entry, and in an unmarked log whose entries do not begin at the fork, a write that is left out blocks its slot. `--untrimmed` turns that off.
0.4.1 did not join those writes, because 0.4.0 may have replayed some under their own marks. So a client's write during the command could still stop such a slot halfway.
0.5.0 joins them, and lists the rest of a slot that was begun as `begun`. `Replays.TearNoSlotOfAnOldExportWheneverAClientWrites` tests that.

A model that tested the first fix found three more bugs. A key that both sites had written or deleted has no row, so its conflict was missed: now any write to the same slot is one.
At first only the same hash tag counted, since a busy primary leaves no slot unwritten. That still tore a transaction over two tags. Only the operator knows if there are any, so that rule now needs `--one-tag`.
A rerun called what 0.4.0 had applied a conflict, and now looks for the single writes' marks too. And with no dating, a string that had expired hid the collection that followed it.

A key that had merely expired on the new primary then blocked its slot, as an uncertain row or as a write. But a row whose deadline has passed, and whose key is gone, needs no write whether it was lost or not. It is now trusted, and the removal of expired keys is no conflict.

**Test** `Replays.AreNotHeldUpByKeysThatHaveMerelyExpired`, `Replays.LeaveOutATrimmedWrite...`, `Replays.FindWhatWasReplayed...`, `Replays.MakeACollectionThatFollowed...`, `test_a_trimmed_transaction_that_later_entries_hide_is_left_out_whole`, `Replays.MakeAllThatATrimmedLogTellsOfASlotOrNothing`. `test_a_transaction_that_only_rows_tell_of_is_left_out_whole` and `test_random_lost_writes_of_every_type_are_replayed_once[both]` failed before.

**Cost** One conflict or uncertain row leaves out its whole slot, even keys that share it by chance. A slot with over 16 MiB of lost values is unfit. On a busy primary, little of a trimmed export is applied without `--one-tag`.
