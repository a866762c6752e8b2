# Keys of the first batch after a boot expired early

**Found by** a model running `ExpiryStories`, the random simulation of clocks.

**Showed** A site booted with no peer in reach, and a write was waiting when its log opened. That key's life was short by the outage. All clocks were right.
The first batch after a promotion did the same.

**Cause** Between a new term and its first entry, the lead was judged again, from the entry before the boot. By the new lead that entry seemed to follow the boot, so the doubt was dropped for one batch.

**Fix** A new term's times hold until it has an entry, and its first batch always writes one.

**Test** `BootWithRightClocks.GivesAKeyOfTheFirstBatchItsWholeLife`, and `ExpiryStories.WithRightClocks`, where a third of the seeds failed.

**Wrong guesses** Every directed test had waited some seconds after a boot.

**Cost** One heartbeat for each such term.
