# A lone site that booted ahead expired its keys

**Found by** a model reviewing 0.3.0, on real processes.

**Showed** A primary whose standby was off booted with its clocks two hours ahead. After two minutes an idempotency key with an hour to live read nil, and `SET NX` succeeded a second time.

**Cause** The doubt after a boot ended by a timer, and the wall clock was then believed.

**Fix** Only monotonic clocks or an operator [measure an outage](../gaps.md).

**Test** `Gap.ThatNobodyMeasuresExpiresNothingEarlyAndEverythingInTheEnd` and `ExpiryStories.WithAnyJumpsThatMayNeverBeCorrected`.
