# A standby ignored a stream that could not be sure of its end

**Found by** a model that read the code. The simulator then showed it.

**Showed** All holders of a standby's landing stream came back without a confirmed write. The log's own holders had run throughout. It was read without that write, whether its owner had died or not, though its source knew of it.

**Cause** A stream records such a takeover, but only a primary's logs heeded that.

**Invariant** At full width, a standby's log is not read after such a takeover until it has asked its source.

**Fix** An open log closes when it hears of one. An heir that hears of one asks the source, and then collects again.
A standby's grant outlasts its owners. So the heir raises the grant's epoch for that stream in its first directory, or every later heir would ask too.

**What remained in 0.4.1** An open log below full width stayed open, since an heir might not get so far. A model read a stale value from one on real processes. Such a log now [asks its source itself](../doubts.md#arrears), as `NarrowStandbysStream.*` shows. Grants of 0.3.0 have no epochs.

**Test** `StandbysStream.ThatLeftNoTraceIsNoticedByTheSource`, which failed before, and `NO_DOUBT` in `testkit/model/arrears.pml`. The other test of `StandbysStream` bounds the cost.

**Cost** When too many of a stream's holders have restarted, each of its logs has one more takeover, which waits up to 3 s for a silent source. A log that really is short then waits for `accept-loss`, where its source used to refill it unnoticed.
