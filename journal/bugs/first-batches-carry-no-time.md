# A site that caught up in one go kept a stale lead, and expired keys early

**Found by** a model running `ExpiryStories`, the random simulation of clocks.

**Showed** The primary had left an outage out of its log's time, and was lost. The third site then caught up from the relay, and was promoted. Keys expired early by that outage.

**Cause** Only batches after a first receipt carried the log's time, and all had been sent before that.

**Fix** The answer to a probe has the sink's time, so the first batch carries a measurement.

**Test** `BootWithClocksBehind.ExpiresNothingEarlyOnASiteThatCatchesUpInOneGo`.

**Wrong guesses** None.

**Cost** A field in one message.
