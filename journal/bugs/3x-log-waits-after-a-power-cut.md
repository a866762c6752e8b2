# After a power cut, a 3x log waits for holders that stay off (open)

**Found by** a model that listed the documents' caveats.

**Showed** A five-node primary came back with two nodes off, and its log did not open.

**Cause** With three holders, those that are back cannot tell what the absent ones had committed.

**Fix** Not built. A model found, with Spin, that committing on five holders and keeping three after the seal is safe and prompt; three and four get
stuck. See [the caveats](../caveats.md).

**Test** `test_a_3x_primary_opens_after_a_power_cut_with_two_nodes_off`, which is expected to fail.

**Wrong guesses** That no rule could avoid the wait.

**Cost** The log waits until the nodes are started or evicted.
