# `status` called stripes whole just as nodes died or restarted

**Found by** a model that saw it once, after starting wiped nodes.

**Showed** In a simulation, `status` counted no degraded stripe while the owners had yet to hear of a holder's restart, or of its death. Three tries on real processes missed that moment.

**Cause** An owner judges its stripes by its own view, which follows etcd's a little later. `status` joined that answer to newer news of the nodes.

**Fix** Each node sends a digest of the processes that it takes to be running. Its logs count as not surveyed unless that matches the report's view. All logs do while a node that is marked up fails to answer, other than by being late.

**Test** `SurveyTest.NoStripeIsWholeByAnOwnerThatHasYetToHearOfARestart` and `SurveyTest.NoStripeIsWholeUntilADeadNodeIsMarkedDown`, which failed before. `test_losing_a_whole_failure_domain_loses_nothing` now checks the first count that is known.

**Wrong guesses** None.

**Cost** The health of stripes is unknown for a moment longer after each change of nodes, and for as long as a running node refuses the operator's connections.
