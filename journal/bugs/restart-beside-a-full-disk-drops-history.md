# A restart or a drain beside a full disk dropped all history

**Found by** a model testing real processes on small disks.

**Showed** One of four `3x` nodes had a full disk. Stopping another for 5 s deleted all history. Draining another was accepted, stopped all writes, and dropped a branch.

**Cause** Room was judged by the nodes that were up. A drain asked only whether enough nodes would remain, full or not.

**Fix** History, backups' holds and a standby's way back count the room of nodes that have been down for under ten minutes, as [branches do](branch-is-dropped-for-no-gain.md). A drain is refused if it would take the last room.

**Test** `GivingWay.NeitherARestartNorADrainBesideAFullDiskCostsHistory`.

**Cost** If a node dies beside a disk that history has filled, writes got `OOM` for ten minutes before history went. That is [now 30 s](dead-node-beside-a-full-disk-stops-writes.md).
