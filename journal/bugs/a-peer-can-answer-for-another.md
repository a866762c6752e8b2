# A trusted peer could answer for another

**Found by** a model reading the code.

**Showed** A cluster whose authority is trusted only to receive answers at another peer's address, with that peer's name and id. It gets that peer's data, its receipts count, and its news of a promotion deposes the primary. This takes a hostile peer that also controls the address.

**Cause** The signing authority decides what a caller may do. But a reply was accepted from any trusted authority, and its sender was known only by the name and id that it stated.

**Fix** A call names its peer, and is sent only over a connection of the authority in `peers/NAME.crt`. Where no file has that name, any authority that may lead is accepted, so a pair whose files were named by hand goes on shipping. Only news that any peer may pass on goes unnamed.

**Test** `test_a_peer_that_answers_at_another_peers_address_is_not_taken_for_it`.

**What remains** A peer that may lead can call in another's name. It gains nothing by that, since it may fill and depose under its own.

**Cost** One lookup for each call between sites. A peer's second authority must be in the same file as its first.
