# A silent lander cost a quiet node two seconds

**Seen.** A model found it by reading, and `QuietNode.ThatHasJustHedgedALargeBatchStillGetsPastASilentLander` then showed it: a write of 150 KiB took 2.14 s to reach DR. It was never released.

**Cause.** The budget for copies was repaid only by 5% of what was confirmed. One large hedge left a quiet node in debt for megabytes. The next hedge and the sink's copy were both refused, so the batch waited for its conversation to time out.

**Fix.** A receipt that met no queue repays all of its bytes. With no receipts, one copy may still go after four round trips, then eight, and so on. A hedge that is refused tries again.

**Its kind.** The primary's hedges have no budget, so they cannot run out. See [second copies](../second-copies.md).
