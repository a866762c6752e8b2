# `harbor scrub` exited 0 with copies unchecked

**Found by** a model testing the disks, beside a hung one.

**Showed** Nine copies were not checked, and `--json` said `"ok": true`.

**Cause** Cause 10: the verdict ignored that count.

**Fix** It exits 1.

**Test** `test_scrub_fails_while_it_cannot_check_every_copy`.

**Wrong guesses** None.

**Cost** A scrub fails while a holder is down and not yet rebuilt.
