# A standby that was getting lost entries again needed no `--force`

**Found by** a model that checked clients' records on real processes.

**Showed** `accept-loss` took a standby's log back, and the primary died while it shipped the rest again. `promote` warned of nothing, and the site had 63 of 100 confirmed writes. Another standby had them all.

**Cause** A log took a new goal only for a later ruling, or when it was empty. So it kept one that it had long met.

**Fix** After an accepted loss, a log takes a new goal from the primary's next probe, until it has met one beyond the loss. A probe's goal is now the log's present end, and not its end when the shipper started.

**Attacked** A model accepted the loss while the primary was cut off, so that no probe came. Such a log now needs `--force` too, if the primary awaited another peer. A lone standby does not: its operator has just agreed to lose those entries, and has no better site. Before `upgrade finalize` no goal is stored, and nothing is refused. `OpenBugOfConfirmation.*` shows that.

**Test** `Confirmation.AStandbyThatIsGettingLostEntriesAgainNeedsForce` and `ConfirmationByTwo.*`.

**Cost** A flag in the answer to a probe.
