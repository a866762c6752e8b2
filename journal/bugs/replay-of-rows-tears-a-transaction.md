# `replay` applied half of a lost transaction that the export had as rows

**Found by** a model testing the operator's tools on real processes, in 3 runs of 3.

**Showed** A lost transfer had been trimmed, and the new primary had since written one of its two keys. `replay` made the credit, and left out the debit. Where later lost writes were still entries, it called them unfit, though nothing conflicted.

**Cause** Each key's rows were a write of their own, and came after the entries that build on them.

**Fix** All that a trimmed log tells of one slot is joined into one write, which has the last effect on each row. Such a write can now also change a stream into another type, or reuse its ids. New exports mark those lines. In one from 0.4.0, a row that no entry amends shows that the log was trimmed.

**Test** `Replays.MakeAllThatATrimmedLogTellsOfASlotOrNothing`. `test_a_transaction_that_only_rows_tell_of_is_left_out_whole` and `test_random_lost_writes_of_every_type_are_replayed_once[both]` failed before.

**Cost** One conflict or uncertain row leaves out its whole slot, even keys that share it by chance. A slot with over 16 MiB of lost values is unfit.
