# Below full width, a 3x primary showed a write that was on too few disks

**Found by** a model fixing [the same bug on a standby](entry-shown-below-full-width-vanishes.md).

**Showed** A value that was read, but never acknowledged, was gone after the loss of its disks and etcd.

**Cause** A primary that could not store its last stripe again still showed it, so that clients could read what they had just written. An heir cannot tell such a write from one that was acknowledged.

**Fix** A primary withholds that stripe's keys, as a standby does, unless a mark covers it or k+m of its blocks are in sight. Nor does any log ship or seed it, since a peer would show it, and `harbor log read` stops before it. An export still has it, since it may have been acknowledged and is about to be dropped. The log is taken over again whenever a node starts, and a stripe that etcd keeps is then judged by its blocks too.

**Test** `test_a_primary_shows_no_write_that_two_disks_and_etcd_could_take_along`, `Takeover.TornStripeIsWithheldBelowFullWidthAndSurvivesItsOnlyHolder`, `ReadsOnly.APrimaryShipsAllButTheStripeThatItWithholds` and `ReadsOnly.AWithheldStripeIsNotListedButCanBeExported`; all failed before. `ReadsOnly.AWithheldStripeIsNeitherSeededNorVerified` covers seeds. The simulator used to spare an etcd that held a log's ends, and now wipes that too.

**Wrong guesses** That withholding was enough. `StuckLog.IsOpenedForReadsWhileOneDiskTakesNoWrites` then failed: all three disks had the stripe, but one node had started after the takeover, and nobody asked it. And that only clients read a log: a model testing the fix found the write on DR and in `harbor log read`.

**Cost** With fewer than three nodes, if the owner died within a mark's interval of its last write, that commit's keys get an error even if it was acknowledged. So do scans that meet them, waits, `log read` and `verify`, and DR does not get that commit. It ends when a third node starts.
