# A standby that was getting lost entries again needed no `--force`

**Found by** a model that checked clients' records on real processes.

**Showed** `accept-loss` took a standby's log back, and the primary died while it shipped the rest again. `promote` warned of nothing, and the site had 63 of 100 confirmed writes. Another standby had them all.

**Cause** A log took a new goal only for a later ruling, or when it was empty. So it kept one that it had long met.

**Fix** After an accepted loss, a log takes a new goal from the primary's next probe, until it has met one beyond the loss. A probe's goal is now the log's present end, and not its end when the shipper started.

**Not chosen** The loss itself could demand `--force`. But if the primary is already gone, the operator has just agreed to lose those entries, and `promote` is the next step of that runbook.

**Test** `Confirmation.AStandbyThatIsGettingLostEntriesAgainNeedsForce`.

**Cost** A flag in the answer to a probe.
