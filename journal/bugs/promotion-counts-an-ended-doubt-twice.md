# A promotion counted an ended doubt twice

**Found by** a model testing the fixes to clocks.

**Showed** DR booted two hours ahead, and got some of what the primary had written in a doubt. After a restart and a promotion, keys expired early by the primary's outage.

**Cause** The last term's doubt was added to a lead that already had it.

**Fix** Only the doubt that was told with the lead is added.

**Test** `BootOfAStandby.DoesNotCountADoubtThatItsSourceHasEndedTwice`.

**Wrong guesses** None.

**Cost** None.
