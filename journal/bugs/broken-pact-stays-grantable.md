# `witness remove --force` left the old pact grantable

**Found** by [a tester of the fence](../testing-the-fence-0.5.0.md), before any release had it.

**Cause.** The primary forgot the pact and stopped calling the witness. So even with the witness in reach again, that took the primary for dead, and `promote` said that it was fenced while it served.

**Fix.** The primary [keeps the broken pact](../failover.md) until the witness or the heir has ended it. While it reaches neither, nothing can tell them, so `status` warns.

**Tests.** `BrokenPact.*`, and `test_a_pact_that_was_dropped_by_force_is_ended_later`.
