# A promotion with a backlog dropped the outage

**Found by** a model testing the fixes to clocks.

**Showed** Both sites booted while DR lagged, and the primary was lost. Promoted, DR served a key 33 s past its deadline. All clocks were right.

**Cause** A standby took its source's doubt from its own last term, which was from before the boot.

**Fix** A source tells its doubt with its lead, and the standby stores both.

**Test** `BootWithRightClocks.OfBothSitesCountsTheOutageAtAPromotionWithABacklog`.

**Wrong guesses** None.

**Cost** The source's time and the directory each gain a field.
