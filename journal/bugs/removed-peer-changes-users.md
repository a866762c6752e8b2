# A removed peer could still change users

**Found by** a model that tested shared users.

**Cause** A site swapped users with any caller whose certificate may lead, and `peer remove` leaves the certificate. The removed site also got each new hash.

**Fix** The call names its site, which the certificate must match. It is answered only for a peer, a site in the primary's word, or the source of a standby's log. The last is for chains, whose settings do not name the site before.

**Cost** The end of a chain is a stranger to the primary, so `harbor user` there says that the primary has not confirmed. The change gets there through the site between.

**Tests** `Users.ARemovedPeerNeitherGetsNorChangesThem`, and `PassAlongAChainBothWays` as its control.
