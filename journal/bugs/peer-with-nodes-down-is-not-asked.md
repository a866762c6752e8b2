# A peer with some nodes down was not asked

**Found by** a model testing the clients.

**Showed** With 4 of DR's 18 nodes down, a primary whose disks had lost their last moments answered nil for confirmed keys. And with two of a new primary's five nodes down, `promote` on the old one deposed it about one time in eight.

**Cause** `PeerLink::Find` draws two addresses, and fails if both refuse. A shipper tries again, but these callers asked once.

**Fix** They use `FindAtAnyAddress`, which asks every known address once the first try has failed or taken 250 ms. So does the check that a primary reaches its standby.

**Test** `LostTail.APeerIsHeardThoughMostOfItsAddressesAreDead`, which fails without the second round.

**Wrong guesses** None.

**Cost** Such a question may open a connection to each known address.
