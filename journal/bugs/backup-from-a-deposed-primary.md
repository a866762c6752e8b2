# A deposed primary's abandoned writes became the latest backup

**Found by** reading.

**Showed** After a promotion, an agent on the old primary ended the chains that the new primary had grown, and took bases of its own.

**Cause** A log that lacked a chain's last entry always counted as the one that had moved on.

**Fix** A chain records the reign of its end, and a log of an earlier reign refuses the agent.

**Test** `TakingBackups.ASiteOfAnEarlierReignEndsNoChain`, which failed before.
