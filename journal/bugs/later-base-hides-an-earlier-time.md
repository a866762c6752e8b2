# A second agent's base hid times that the first had stored

**Found by** seed 9 of `BackupModelStories`, after other changes had shifted its timing.

**Showed** A time could be restored, and a moment later the backup did not have it. The test blamed the prune in between, which had dropped nothing.

**Cause** Two agents each finished the same unfinished base, and one was whole later. Readers keep only the account of a chain that has come further. The default restore looked back for the other, but `--at` did not.

**Fix** Before it refuses a time from before a chain's base was whole, a restore reads the manifests for an account that was whole by then. A restore that goes on finds that account again.

**Test** `CoveredWrites.ATimeStaysThoughAnotherAgentFinishesItsBaseLater`, which failed before. The seed passes unchanged.

**A bug of the fix** At first it took an account of any reign. A model that tested it restored a deposed primary's writes that way. The account must now be of the same reign, and name the same accepted loss.
`CoveredWrites.NoTimeComesFromADeposedPrimaryThatFinishedTheBaseFirst` failed before that, and the tester's script now passes.

That tester also hid a time with an outage, since we had compared a span of dates with one of the log's time. `...FinishesItsBaseAfterAnOutage` failed before that bound was removed.

**Cost** Such a time, or one that is too early for the backup, costs a read of all later manifests.

**Left** Such a time is still refused if the roles changed between the two agents. `list` leaves those times out, and `verify` does not read the rows of such an account unless the default restore needs them.
