# A standby showed an entry that was later lost

**Found by** a model that followed up the documents' caveats.

**Showed** The last node of a `3x` standby showed a payment that had reached two disks. Those and etcd were lost, and after `recover` the payment read nil.

**Cause** Only etcd made up for the missing blocks of an uncommitted stripe. It cannot be dropped, since a committed one looks the same.

**Fix** While such a stripe is under no mark and has fewer than k+m blocks in sight, a standby answers with an error for the keys that it changed, for scans that meet them, and for the log's position and entries. Landers say which batches are in such a stripe.

**Test** `UnsureKeysOfAStandby` in `tests/simulated/durability/reads_only_test.cc`, with and without landing; both failed before.

**Wrong guesses** Hiding the stripe would show old values of keys that a watermark covers.

**Cost** Those reads fail until k+m nodes are up. A torn landing stripe on `rs(10,4)` [is now completed](power-cut-leaves-confirmed-keys-unreadable.md). A primary [now does the same](3x-primary-shows-a-write-on-too-few-disks.md).
