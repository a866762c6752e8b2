# A booted relay's guess dropped the doubt, and a promotion the outage

**Found by** a model testing the fixes to clocks. It came with [one of them](promotion-with-a-backlog-drops-the-outage.md).

**Showed** A primary and its relay booted after an outage, the primary was lost, and the relay booted again. The third site caught up and was promoted.
It served a key 10 s past its deadline. All clocks were right.

**Cause** The relay's lead lacked what the primary had doubted, so it was the lower. The third site took it, but kept its own doubt, which was none.

**Fix** A guess lowers the sure time and the time with the doubt, each by itself.

**Test** `BootWithRightClocks.OfARelayKeepsTheOutageThatItsLostSourceDoubted`.

**Wrong guesses** Taking both from the side with the lower sum could raise the sure time, on the word of a relay that had booted ahead.

**Cost** None.
