# A receiver that rejoined could not go on with its backup

**Found by** a model that checked a record against the promises, on real processes.

**Showed** A filtered peer was promoted, backed up and rejoined. Every later run was refused, and the default restore gave the value that `rejoin` had dropped.

**Cause** Backups rank a later reign first. Since 0.4.1 a receiver can renounce its reign for an earlier one.

**Fix** An agent that finds a chain of a reign which its site has renounced notes that in the index. Every reader then takes those chains for ended, and ranks them last. Their times can still be restored.

**Test** `test_a_receivers_backup_goes_on_after_its_rejoin`, which failed before.

**Cost** One empty object. A site stores what it renounced only from level 3 on. After an earlier rejoin its runs are still refused, and it needs a new URL.

**In 0.5.0** Another model rebuilt the receiver on empty disks, or moved the agent to the primary. Only the receiver's etcd knew what it had renounced, so those runs were refused, and the default restore gave the drill's data.
Now a drill does not get into the backup. An agent takes a promoted cluster's first entries only if the backup's index says that it may lead, or with `--no-drill`.

| Option | Why not, or why |
| --- | --- |
| The primary's agent ends the chains of its receivers | After a real disaster such a chain may be the only copy, and an old primary's agent would displace it. |
| Each probe tells the peer its right, which its logs store | A model that studied the bug proposed this. It needs level 4 and a new primary, so every promotion during an upgrade would have been in doubt. |
| Agents note the rights in the index | Chosen. A standby can already ask its primary whether it is ignored, even one of 0.4.1, and a primary's agent reads its own folder of peers. |

A right that nobody has noted is unknown, and is refused too. That includes a site at the far end of a chain, whose right its primary does not know.
`test_a_receivers_backup_gets_no_drill_and_goes_on_at_the_primary` replaces the two tests that were expected to fail. Each began its backup inside the drill, and such a backup is the drill's own.

**Left** A backup that an earlier release took into a drill has the same bytes as one that passed a real promotion.
