# `peer add` hung on a seed that the new primary could not finish

**Found by** a model testing the changes of role.

**Showed** The seed's rows were newer than the promoted cluster's log. `status` advised a reseed, but the verb waited for ever.

**Cause** It waited for a watermark, whatever the shipper said.

**Fix** It exits 1 once a log without a watermark has an obstacle that needs an operator.

**Test** `test_peer_add_says_that_it_cannot_finish_such_a_seed`.

**Wrong guesses** None.

**Cost** None.
