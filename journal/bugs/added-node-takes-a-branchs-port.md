# An added node took a branch's port, and a drill wrote to the real data

**Found by** a model testing the operator's tools.

**Showed** `nodes add` gave a new node the ports that an open branch used. After a restart the new node had them, and redirected the drill's writes to the primary.

**Cause** A branch avoids the nodes' ports when it is made, but nothing checked nodes that came later.

**Fix** A node that brings new addresses does not join if they clash with a branch's, either way. `nodes add` still works on the file alone, so it can choose such ports; the node then says what to do.

**Test** `test_it_does_not_join_on_the_port_of_a_branch`.

**Cost** None.
