# An interrupted `restore --json` never printed its undo time

**Found by** a model testing restores on real processes, in 3 runs of 3.

**Showed** The only undo time came from the second run, and going back to it left the first run's writes in place.

**Cause** With `--json`, nothing was printed before the end.

**Fix** The time goes to standard error before the first write, and is in the error too.

**Test** `test_with_json_the_undo_time_is_told_before_the_first_write`, which failed before.
