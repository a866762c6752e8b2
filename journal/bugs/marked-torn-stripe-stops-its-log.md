# A torn stripe of landed entries stopped its log after m losses

**Found by** a model testing storage below full width.

**Showed** A `3x` standby confirmed 1.5 MB through its landers, and a node died before the log had stored that. The last node served it. Two disks were then lost, and the log asked for `accept-loss`, though the landing streams had every entry.

**Cause** A standby's mark covers entries that have only landed. The heir took it as proof that the log's own stripe was committed, and recorded an end after it with no copy in etcd.

**Fix** Such a stripe is [left to the next takeover](large-last-stripe-stops-all-reads.md), marked or not. The mark still demands its entries, from the stripe or from the landers.

**Test** `ReadsOnly.ALargeTornStripeOfLandedEntriesIsNotNeededLater`, which failed before.

**Wrong guesses** None.

**Cost** None.
