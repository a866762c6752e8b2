# An old step back made a primary drop an outage that its peer had seen

**Found by** a model reading the clocks' code, and then shown in the simulator.

**Showed** Both sites' dates had once stepped back an hour. The primary was off for a minute while DR ran, and then served a key that had expired meanwhile.

**Cause** The boot might have put the hour back. The peer could show that it had not, but was compared only with a date that was behind its own.

**Fix** The dates are also compared while the log is ahead of the date. A peer that has only run on since then tells the whole correction.

**Test** `BootWithRightClocks.CountsAnOutageThatThePeerSawThoughBothDatesOnceSteppedBack`.

**Wrong guesses** None.

**Cost** None.
