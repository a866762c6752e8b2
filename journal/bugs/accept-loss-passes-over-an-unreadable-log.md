# `accept-loss` succeeded beside another log's loss, and named no branch

**Found by** two models that tested real processes.

**Showed** The command exited with 0, and another log declared a loss seconds later. In another run `--empty` left a branch unreadable, of which the plan had said nothing.

**Cause** An open log declares a loss only once its repair has failed, and the command looked at nothing else. Its plan left out branches, which borrow their parents' tables.

**Fix** Before it succeeds, the command asks all logs again. It fails if one that it has not treated has lost data, or has stripes that lack more blocks than the code bears. The plan names each branch.

**Attacked** A model lost tables that only a branch needed. No log declares that, so the command failed for good, and its advice could not help. The error now names each branch, and how to drop it.

**Test** `test_no_all_clear_is_given_while_an_open_log_cannot_read_a_table` and `test_the_plan_names_a_branch_that_may_break`. Both failed before.

**Cost** It also fails while those blocks' nodes are merely down. Damage that no read, survey or scrub has met is still unknown to it.
