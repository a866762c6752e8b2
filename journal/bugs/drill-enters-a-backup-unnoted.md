# A drill entered a backup by ways that no agent had noted (partly open)

**Found by** a model that read the new guard, and provoked it on real processes.

**Showed** A receiver was promoted for a drill while its primary went on. The agent stored the drill, the primary's own agent was then refused, and the default restore gave the drill's values. There were three ways in.

1. The agent read a standby of the receiver.
2. Agents divided the logs, and one first ran during the drill. It let all the others in.
3. The peer lost its right to lead after the agent's last run.

**Cause** In the first, the guard took an unknown right for a right to lead, if the leader shipped to the site. The manual said the opposite. In the second, it asked whether the agent's own logs had chains, and not whether the backup had.

**Fix** An unknown right is refused wherever the agent reads, and the reigns of all logs count. An agent at a standby now notes its present leader too, so that a switchover back needs no flag. It notes nothing while its site follows a reign that the backup has not taken.

**Cost** If a third site is promoted and no agent ever ran at the primary, an agent at a standby needs `--no-drill` once.

**Tests** `test_a_drill_does_not_reach_a_backup_through_the_receivers_own_standby` and `test_a_drill_does_not_begin_the_logs_that_a_backup_still_lacks`, which failed before.

**The third** The index has the right that the last run saw. So before an agent takes a promoted site's reign, it now asks that site's former primary, which in a drill is usually alive. If that still leads, and says that the site only receives, the agent notes it and refuses.
`test_a_drill_is_refused_though_no_agent_has_run_since_its_right_was_taken` was an expected failure.

**Open** A drill still passes if that primary is silent, or the agent reads a standby of the receiver. The same test keeps the first case as an expected failure.
The cause is that no peer is told of its right. The primary's word should carry it, and a promotion should record it in the reign.
