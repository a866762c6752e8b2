# A trusted peer can answer for another

**Open.**

**Found by** a model reading the code.

**Showed** A cluster whose authority is trusted only to receive answers at another peer's address, with that peer's name and id. It gets that peer's data, its receipts count, and its news of a promotion deposes the primary. This takes a hostile peer that also controls the address.

**Cause** The signing authority decides what a caller may do. But a reply is accepted from any trusted authority, and its sender is known only by the name and id that it states.

**Fix** None was tried. Each call to a peer must name it, and the connection must then be of the authority in `peers/NAME.crt`. That changes every call between clusters, and would cut off a pair whose files have other names than their clusters.

**Test** `test_a_receiver_that_answers_at_another_peers_address_is_not_taken_for_it`, which is expected to fail.
