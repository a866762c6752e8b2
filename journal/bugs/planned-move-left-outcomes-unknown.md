# A planned move left outcomes unknown

**Found by** a model tracing an overload's unknown outcomes.

**Showed** `harbor bench` counted 333,833 unknown outcomes after three handoffs. In simulation, a write on disks that took 4 s to sync lost its answer to a handoff.

**Cause** The benchmark hung up on a former owner after 200 ms of silence. And a handoff gave its last commit only 3 s.

**Fix** The benchmark waits for a former owner that is up. A handoff waits for as long as the write itself would be awaited.

**Test** `PlannedMove.AwaitsACommitThatTakesSeconds` and `test_load_awaits_a_former_owner_that_is_up`, which both failed before.

**Wrong guesses** None.

**Cost** A commit that never ends puts a handoff off for up to a minute. A node that is told to stop still gives up after 10 s.
