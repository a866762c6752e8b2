# A last stripe that was shown below full width stopped its log later

**Found by** models testing storage and disk faults.

**Showed** Three ways, all within the tolerance. A log answered only errors with 12 of 14 nodes up. After one lost disk, a log asked for `accept-loss` for a stripe that was never committed. A landing stripe did the same to all eight logs.

**Cause** Cause 7: a takeover for reads recorded the end after a stripe that had only k blocks. It kept the payload in etcd only up to 256 KiB, and even then read it back from the holders.

**Fix** The last stripe is served from memory. One that lacks its trailer is dropped, since nothing relied on it. Any other that may not bear m more losses goes into etcd whole, up to 1.4 MB, which is more than a landing record. A larger one [is left to the next takeover](large-last-stripe-stops-all-reads.md).

**Test** `ReadsOnly.*` in `tests/simulated/durability/reads_only_test.cc`; all three failed before.

**Wrong guesses** None.

**Cost** A takeover for reads hears every holder that is up.
