# A `promote` that was killed in its wait left no site serving

**Found** by [a tester of the fence](../testing-the-fence-0.5.0.md), before any release had it.

**Cause.** The witness had granted the pact and the heir had closed, so neither renewed the primary's lease. Only the command could end that state.

**Fix.** The heir's node in charge [finishes the promotion or calls it off](../failover.md), once its signature has stood for 20 s.

**Tests.** `KilledPromote.*`, and `test_a_node_finishes_a_promote_that_was_killed`.
