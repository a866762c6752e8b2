# A standby showed what rested on an entry that it withheld

**Found by** a model testing storage below full width.

**Showed** Two ways. A `3x` standby withheld a torn entry, but showed a payment that had landed after it. And it hid a key as expired by the torn entry's time. After the loss of two disks and etcd, the payment was gone and the key was back.

**Cause** Only the keys of the unsure entries themselves were withheld. A log has no gaps, so later entries are lost with them, and so is their time.

**Fix** The keys of all later entries get the error too. So does a key that expires after the last sure entry's time, and would read as missing.

**Test** `AWithheldEntry.HidesTheKeysOfLandedEntriesAfterIt` and `AWithheldEntry.ExpiresNoKeyByItsTime`; both failed before.

**Wrong guesses** None.

**Cost** Those reads fail until the entry is stored at full width.
