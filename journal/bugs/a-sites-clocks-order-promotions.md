# A site's fast clocks make an earlier promotion depose a later one

**Found by** a model checking clients' records against the promises.

**Showed** A standby whose clocks were two minutes fast was promoted, and failed. Another was promoted and confirmed writes. The first came back and deposed it.

**Cause** A reign was stamped with its site's date. [The earlier fix](operators-clock-orders-promotions.md) had only moved the trust from one clock to a site's.

**Fix** A stamp is the one before, plus the age of that reign. Sites carry the age on their steady clocks, and count the boots that it has crossed. Each takes it from any site with fewer.

A stamp whose age has crossed a boot is a guess. The invariant is that a guess decides nothing against the sites' own clocks. When two rivals meet, they compare how long ago each was promoted. If the winner is the older, or its stamp is still to come, it stops too, and the operator chooses.

**Test** `Promote.IsOrdered*`, `TwoPromotions.*`, and `stamps.pml`.

**Wrong guesses** The first fix stamped by the logs' time with their gaps. Settled gaps, a primary with slow clocks and [upgrades](promotions-are-misordered-around-an-upgrade.md) each broke that.

We weighed two other rules. The later primary could crown itself again, but an unasked promotion had lost confirmed writes before. Or both could always stop when they knew nothing of each other, but then any old site's return would stop production.

**What remains** A site boots with fast clocks while it reaches no other, is promoted, and fails. It stays off for longer than its clocks were fast, and boots with right ones. Every byte and clock at both sites is then as if its first outage had been longer and its second shorter, and it had really been promoted last. In that case it must stand. `OpenBugOfTwoPromotions.ASecondOutageHidesThatTheEarlierHadFastClocks` shows this.

Two more cases could be told, but are not. A wrong winner that has since handed over in a switchover is not stopped. And while neither site is finalized, dates decide, as in 0.4.0.

**Cost** With wrong clocks at a boot, both sites may stop even where the order was right.

**Attacked** A model then found four more cases. One was new: a loser that returned with clocks from before its own promotion stopped the rightful primary. Such an age now contests nothing, and `TwoPromotions.TheLaterStandsThoughTheEarlierReturns...` failed before.
Three are open, and 0.4.0 has them too. A deposed site passes on a reign without its age, to a rival that cannot reach the winner. A switchover forgets that a stamp was guessed. And a loser that is not finalized gives no age. The first has a test in `OpenBugOfTwoPromotions`. Our one simulation of the second did not show it.
