# One earlier delay denied an heir its excuse

**Found by** a model, when a change to the clocks reshuffled a simulated test.

**Showed** A log that slows any owner was moved twice, not once. That happened with 4 of 240 seeds before the change, and with 8 after it.

**Cause** [Two late periods](slow-heir-is-excused.md) made a delay the heir's own. One was the takeover's, and the other a wait of under 20 ms at the node's start.

**Fix** Two count only within a second of each other. Otherwise it takes three.

**Test** `Health.ALogThatSlowsWhoeverOwnsItIsNotChased`, which failed before, and `PrecedentTest.SoIsOneThatFollowsALoneDelayOfSecondsAgo`.
