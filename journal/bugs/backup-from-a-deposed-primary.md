# A deposed primary's abandoned writes became the latest backup

**Found by** reading, and by a model that tested real processes.

**Showed** After a promotion, an agent on the old primary ended the chains that the new primary had grown, and took bases of its own. One on a filtered standby did the same to a whole backup.

**Cause** A log that lacked a chain's last entry always counted as the one that had moved on.

**Fix** A chain records the reign of its end, and its filter. A log of an earlier reign, or with fewer keys, refuses the agent both entries and a base.

**Test** `TakingBackups.ASiteOfAnEarlierReignEndsNoChain` and `TakingBackups.ASiteWithFewerKeysEndsNoChain`, which failed before.
