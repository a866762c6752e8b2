# Stripes counted as whole while etcd and their holders were down

**Found by** a model testing the upkeep.

**Showed** With 5 of 16 nodes dead, `status` and the metrics showed no loss.

**Cause** Cause 10: owners learned that a holder was down only from etcd.

**Fix** A log is unsurveyed while a holder that is not marked down gives no listing. Without etcd, `status` calls every log unsurveyed if such a node
does not answer it, and does not advise an eviction.

**Test** `Margin.ItIsUnknownWhileAHolderIsSilentAndNotMarkedDown` and `ReportTest.NoStripeIsWholeWhileADeadNodeCannotBeMarkedDown`.

**Wrong guesses** None.

**Cost** The metrics follow within one round of the sweep.
