# A deposed primary overstated what was lost

**Found by** a model that watched `status` through a partition on real processes.

**Showed** `Would lose` went from "the last 83 s" to "the last 12 min" when the primary heard of the promotion.

**Cause** A new era makes a log forget its watermarks. The lag then counted from the first entry that was kept.

**Fix** A cluster that takes neither writes nor entries reports no lag for a peer without a watermark. Counting from the fork would need the peer's history, which a probe does not carry.

**Test** `test_a_deposed_primary_does_not_count_its_loss_from_its_first_entry`.
