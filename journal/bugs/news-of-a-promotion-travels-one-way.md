# News of a promotion travels one way

**Found by** a model testing changes of role.

**Showed** as two primaries that took writes for good with every link up: one had removed its peer, or the other was behind a relay.

**Cause** Cause 5: only a primary's shipper learned of a later reign, and only from the answer to a probe.

**Fix** Probes carry the sender's latest reign, and clusters swap it every 2 s whatever state their logs are in. Every cluster records a later one, and a primary yields to it.

**Test** `ReignNewsTest.APrimaryWithNoPeersYields`, `ItPassesThroughARelayThatIsAFork` and `ItNeedsNoLogThatCanAnswer`.

**Wrong guesses** None.

**Cost** The wire. A forced promotion anywhere now deposes the primary, however many relays lie between.
