# A site's fast clocks make an earlier promotion depose a later one

**Found by** a model checking clients' records against the promises.

**Showed** A standby whose clocks were two minutes fast was promoted, and failed. Another was promoted and confirmed writes. The first came back and deposed it.

**Cause** A reign was stamped with its site's date. [The earlier fix](operators-clock-orders-promotions.md) had only moved the trust from one clock to a site's.

**Fix** The stamp is the median of the logs' times, with their gaps. Every standby carries that time forward on its monotonic clocks, through all changes of role.

**Test** `Promote.IsOrderedByTheLogsTimeAndNotByItsSitesClocks`.

**What remains** A site whose machines have all booted, and that has heard from nobody since, must guess the outage from its date. It sees the same whether its clocks are fast or the outage was long.

**Cost** Two more fields in a log's description.
