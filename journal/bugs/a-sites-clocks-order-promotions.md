# A site's fast clocks make an earlier promotion depose a later one

**Found by** a model checking clients' records against the promises.

**Showed** A standby whose clocks were two minutes fast was promoted, and failed. Another was promoted and confirmed writes. The first came back and deposed it.

**Cause** A reign was stamped with its site's date. [The earlier fix](operators-clock-orders-promotions.md) had only moved the trust from one clock to a site's.

**Fix** The stamp is the median of the logs' times, with their gaps. Every standby carries that time forward on its monotonic clocks, through all changes of role.

**Test** `Promote.IsOrderedByTheLogsTimeAndNotByItsSitesClocks`.

**Wrong guesses** At first a gap counted by the dates only until it was settled. A model testing the fix settled one as too short, which put a standby that had heard of it behind one that had not. The gaps now count for at least what the primary's dates make them.

The same tester gave the primary slow clocks. A standby that had booted, or ran 0.4.0, then stamped on another scale than its rival. So a booted site now guesses from its own last lead, and the date is used until the upgrade is finalized.

**What remains** `OpenBug.ASiteThatBootsWithFastClocksOutranksALaterPromotion` shows the last of these. The scales still differ while only one of two standbys is finalized. After an outage, a step of the primary's date that only one standby has seen can misorder the two. A site whose machines have all booted, and that has heard from nobody since, must guess the outage from its date. It sees the same whether its clocks are fast or the outage was long.

**Cost** Two more fields in a log's description.
