# A peer whose nodes were all replaced during a cut is not found again (open)

**Found by** a model reading the limits that the journal listed.

**Showed** In a simulation, a standby's six nodes were replaced one by one behind a cut link. A minute after it healed, nothing had shipped. New addresses from the operator ended that.

**Cause** A source learns addresses only from those that it knows.

**Fix** Not tried, for lack of time. A standby that names its source as a peer already sends it news every 2 s, which could carry its addresses. Until then, run `harbor peer set --address`.

**Test** `OpenBug.ShippingStaysStoppedIfAllOfAPeersNodesWereReplacedDuringACut`, expected to fail.

**Wrong guesses** None.

**Cost** None.
