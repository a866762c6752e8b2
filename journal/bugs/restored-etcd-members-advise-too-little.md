# Restored etcd members advised a `recover` that timed out

**Found by** a model testing changes of role.

**Showed** Two of three members were restored from copies, and set their data aside. They said to run `recover`, which found no quorum.

**Cause** The warning left out a step of the runbook. The third member still has its data, so the other two wait to join its cluster.

**Fix** The warning says to empty all members first.

**Test** `test_a_backup_is_set_aside`, which failed before.

**Wrong guesses** None.

**Cost** None.
