# A 3x standby withheld keys that it had confirmed

**Found by** a model testing takeovers below full width.

**Showed** One of three nodes went silent, and a moment later it and the log's owner died. Dozens of keys that `HARBOR.WAIT` had confirmed got errors while those nodes were off.

**Cause** The owner had torn its own stripe of landed entries before any mark. Its heir withheld all of that stripe, and asked the landers only for what followed it.

**Fix** The heir collects from the start of an unsure stripe. As far as the landers hold its entries with no gap, only those that a lander calls unsure are withheld.
Landers keep them until an owner has stored them at full width. The stripe itself gets no mark, so each heir asks again.

**Test** `TornStripeOfLandedEntries.*`; both failed before. One then loses the two disks that have the stripe. In the other, a batch that the lander tore too stays withheld.

**Wrong guesses** None.

**Cost** Such a takeover fetches one more stripe's entries from the landers.
