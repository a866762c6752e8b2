# `rejoin` drops tables that nothing can replace

**Found by** a model following up the same mistake in `promote --consistent`.

**Showed** An old log extent had rotted on the former primary, whose tables still had every key. Part of a table had rotted on the new primary, whose state still opened.
`rejoin` exited 0, having dropped the only readable copy.

**Cause** Going back drops the present tables, and trusts the primary for whatever cannot be replayed. But only a reseed had the primary read all its rows first.

**Fix** Each log that goes back first reads what it will replay. If it cannot, the primary must read every row of that log, or the command is refused.

**Test** `test_rejoin_keeps_tables_that_neither_its_log_nor_the_primary_can_replace`, which failed before.

**Wrong guesses** That `rejoin` could also end stuck. A simulation lost each extent of a log in turn, before the command and on both sides of its order to go back. The runbook's steps always led to an equal copy.

**Cost** `rejoin` reads what it replays twice.
