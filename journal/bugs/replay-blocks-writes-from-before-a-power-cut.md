# `replay` left out writes from before the old primary's power cut

**Found by** a model testing the operator's tools on real processes.

**Showed** A lost transaction renewed a deadline. The old primary lost power, and ran again for a moment. The transaction was left out as blocked.

**Cause** The export adds the final row of such a key, and dated it by the log's end. That lay after the outage, so the row was uncertain.

**Fix** A row is dated by the last term before any outage that followed its deadline's write.

**Test** `Exporting.DatesARowByTheOutagesBeforeItsDeadlineWasSet`.
