# `accept-loss` gives an all-clear when no node answers

**Found by** a model testing the operator's tools.

**Showed** With every node off, it printed "No log is waiting for lost data" and exited 0.

**Cause** It left out the nodes that did not answer.

**Fix** It fails if no node that holds a log answers.

**Test** `test_no_all_clear_is_given_while_no_node_answers`.

**Wrong guesses** None.

**Cost** None.
