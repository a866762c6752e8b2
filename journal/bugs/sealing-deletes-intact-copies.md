# Sealing deleted the copies that kept an extent readable

**Found by** models testing upkeep and losses on real processes.

**Showed** Five of an open extent's 16 holders lost their disks, which left 11 blocks of each stripe. An heir, or the live owner, sealed it on 14 holders that included the five, and deleted two good copies. Confirmed keys were lost for good.

**Cause** Cause 6: a seal chose k+m holders from what the writer knew of their syncs, and not of their disks now.

**Fix** An heir seals with every holder. A live owner narrows at once only if k+m whole holders still run and no damage is known. Repair's `Narrower` takes the extra holders off once it has checked k+m intact copies. An extent with fewer is first rebuilt from all of its holders.

**Test** `tests/simulated/durability/sealing_test.cc`: the first three cases, each of which failed before.

**Wrong guesses** Ranking the holders at the seal is not enough: among seven that are off, nothing tells which two still have their disks.

**Cost** A directory edit has a new last field, so 0.2.0 cannot open what this release has written. Each takeover reads up to two extents once more. Rot that nobody has noticed when a healthy owner seals still costs the extra copies.
