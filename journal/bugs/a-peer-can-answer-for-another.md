# A trusted peer could answer for another

**Found by** a model reading the code.

**Showed** A cluster whose authority is trusted only to receive answers at another peer's address, with that peer's name and id. It gets that peer's data, its receipts count, and its news of a promotion deposes the primary. This takes a hostile peer that also controls the address.

**Cause** The signing authority decides what a caller may do. But a reply was accepted from any trusted authority, and its sender was known only by the name and id that it stated.

**Fix** A call names its peer, and is sent only over a connection of the authority in `peers/NAME.crt`. Where no file has that name, any authority that may lead is accepted, so a pair whose files were named by hand goes on shipping. Only news that any peer may pass on goes unnamed.

**Test** `test_a_peer_that_answers_at_another_peers_address_is_not_taken_for_it`.

**The other direction, fixed in 0.5.0** A peer that may lead could call in another's name. We had thought that it gained nothing, but a standby lets its primary fill an empty log first, and records it as its origin. Even a receiver could withdraw another peer's watermark.
The server now gives each request the caller's `Signer`, and refuses a name for which that may not speak, by the same rule as above. A batch has only its sender's id, and only the log's owner knows the name for that. So the first node writes the signer into the route.
Adding the name to each batch would not have done, since a sender of 0.4.1 leaves it out, and so could a hostile one. News, and the primary's word, are meant to be passed on, and stay unnamed.
`PeerNames.*` and `test_a_peer_that_may_lead_cannot_ship_in_anothers_name` check it.

**Cost** One lookup for each call between sites. A peer's second authority must be in the same file as its first.
