# A site's fast clocks make an earlier promotion depose a later one

**Found by** a model checking clients' records against the promises.

**Showed** A standby whose clocks were two minutes fast was promoted, and failed. Another was promoted and confirmed writes. The first came back and deposed it.

**Cause** A reign was stamped with its site's date. [The earlier fix](operators-clock-orders-promotions.md) had only moved the trust from one clock to a site's.

**Fix** A stamp is the one before, plus the age of that reign. Sites carry the age on their steady clocks, and count the boots that it has crossed. Each takes it from any site with fewer.

A stamp whose age has crossed a boot is a guess. **The invariant:** a primary goes on beside a site that holds another reign's entries only if it knew of that reign, or both stamps were measured from the same guess.
So each reign records that guess, and the last 32 reigns that it knew of. Its successors inherit both. A site with outranked entries keeps telling the others, which pass that on, and only the primary judges. If it stops, it goes on only by `--force`.

**Test** `Promote.IsOrdered*`, `TwoPromotions*`, and `stamps.pml`. Eight of those tests failed before the third fix.

**Wrong guesses** The first fix stamped by the logs' time with their gaps. Settled gaps, a primary with slow clocks and [upgrades](promotions-are-misordered-around-an-upgrade.md) each broke that.

The second let a guess stand unless the rivals' ages contradicted it when they met. A model that attacked it found five ways round: a deposed site between the rivals, a second boot, a switchover, a site that is not finalized, and clocks from before the promotion. A promotion of the winner's own standby was a sixth.
The second boot shows that no comparison can work. A site boots with fast clocks, is promoted, stays off for longer than they were fast, and boots with right ones. Every byte and clock is then as if it had been promoted last. So the comparison is gone.

We weighed two other rules. The later primary could crown itself again, but an unasked promotion had lost confirmed writes before. Or both could always stop when they knew nothing of each other, but then any old site's return would stop production.

**What remained in 0.4.1**, until [the floor](../floor.md). Nothing may be stored before `upgrade finalize`, so such a primary knows a rival only by an era that is not below its own. Another change of roles raises its era, and hides the rival. The log's terms cannot stand in for the record, since they are the same after an operator has chosen.
A winner that runs 0.4.0 never stops.

**Cost** Two rivals stop even where the guess was right, and always before `upgrade finalize`. So the return of a site that was promoted earlier can stop production until an operator runs `promote --force`.
