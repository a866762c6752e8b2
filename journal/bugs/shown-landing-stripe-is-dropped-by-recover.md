# After `recover`, a standby dropped a landing stripe that it had shown

**Found by** a model testing its fix of [unreadable keys after a power cut](power-cut-leaves-confirmed-keys-unreadable.md), in simulation.

**Showed** Four of 14 nodes were cut off, and the last landing stripe reached the other ten. The standby showed it below full width. Then etcd was lost, the four came back, and after `recover` the log ended an entry earlier. No disk had lost anything. The entry had no receipt.

**Cause** A takeover drops a stripe as soon as enough holders that never restarted say that they never took it. That proves that it was not committed, but not that it was never shown. Only the end recorded in etcd said so.

**Fix** A takeover of an extent from before a `recover` first asks every holder that is up, and so keeps each stripe that decodes.

**Test** `TornLanding.ThatWasShownOutlastsEtcdThoughHoldersNeverTookIt`, which failed before.

**Wrong guesses** None.

**Cost** The first takeover after `recover` waits for its slowest live holder.
