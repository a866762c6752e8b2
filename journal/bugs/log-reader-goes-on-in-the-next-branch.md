# A reader of a dropped branch's log went on in the next branch's

**Found by** a model that [tested the refusals of `HARBOR.LOG`](../testing-time-and-scans-0.5.0.md).

**Showed** A reader with no token read a branch's log through entry 29. The branch was dropped and made again, at the same addresses. The reader got the new branch's entry 30.

**Cause** A branch keeps its parent's era, so `MayHaveForkedBy` saw no fork.

**Fix** A branch always needs a token. Refusing only past its own fork would not do, since the dropped branch may have forked earlier.

**Test** `test_no_reader_of_a_dropped_branchs_log_goes_on_in_the_next_branchs`, which failed before.
