# A receiver that rejoined could not go on with its backup

**Found by** a model that checked a record against the promises, on real processes.

**Showed** A filtered peer was promoted, backed up and rejoined. Every later run was refused, and the default restore gave the value that `rejoin` had dropped.

**Cause** Backups rank a later reign first. Since 0.4.1 a receiver can renounce its reign for an earlier one.

**Fix** An agent that finds a chain of a reign which its site has renounced notes that in the index. Every reader then takes those chains for ended, and ranks them last. Their times can still be restored.

**Test** `test_a_receivers_backup_goes_on_after_its_rejoin`, which failed before.

**Cost** One empty object. A site stores what it renounced only from level 3 on. After an earlier rejoin its runs are still refused, and it needs a new URL.

**Left** Another model rebuilt the receiver on empty disks, or moved the agent to the primary. Only the receiver's etcd knows what it renounced, so those runs are refused, and the default restore gives the drill's data.
An agent could end the chains of any cluster that its site trusts only to receive. We did not do that: after a real disaster such a chain may be the only copy, and an old primary's agent would then displace it.
`test_a_receivers_backup_goes_on_at_the_primary_after_a_drill` and `test_a_receivers_backup_goes_on_after_a_rejoin_before_finalizing` are expected to fail.
