# A refused `peer add` cut off the real peer

**Found by** a model testing the operator's verbs.

**Showed** It was given the file of another cluster of the same name, and refused it, but had replaced the real peer's authority.

**Cause** Trust was exchanged before any check.

**Fix** The new authority is trusted beside the old until the checks end. A refusal restores both folders.

**Test** `test_a_refused_namesake_leaves_the_real_peer_trusted`.

**Wrong guesses** None.

**Cost** If the peer cannot be reached both stay trusted, since the folders may only need deploying, until the verb succeeds.
