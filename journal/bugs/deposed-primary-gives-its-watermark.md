# A deposed primary gave its old watermark

**Found by** a model testing the operator's tools.

**Showed** After `promote --force`, `HARBOR.WATERMARK` on the old primary answered `[0, 5, 5]`. A watermark ends at a promotion, and a consistent one may drop what it covered.

**Cause** [The fix for `HARBOR.POSITION`](a-deposed-primary-serves-its-old-log.md) left this command out.

**Fix** It makes the same check, before and after its wait. `status` shows such a log's watermark only once the peer has answered again.

**Test** `test_a_deposed_primary_shows_neither_its_log_nor_its_position`, whose new cases failed before, as did `Confirmation.AnOutrankedLogShowsNoWatermarkFromBefore`.

**Wrong guesses** None.

**Cost** None.
