# Deleting many small keys from full disks left them full for good

**Found by** a model testing the store.

**Showed** Three `3x` nodes of 40 MiB were filled with small keys, which were then deleted. Every write got `OOM` from then on, in four runs of four, and a restart did not help.

**Cause** A delete takes space until a compaction merges it with its row. Deletes were taken down to an eighth of the reserve, but compaction stopped at a quarter.
So deletes that came faster than merges shut out the only work that could free them.

**Fix** Below three quarters of the reserve, each log has a ration of deletes: its share of a sixteenth of the reserve. The ration is renewed once the log has flushed and compacted.
It also holds for changes of expiry, the sweep of expired hashes, and a standby. Reads and a primary's heartbeats go on meanwhile.

**Test** `DeleteRation.*` and `Workspace.WhileDeletesWaitReadsAndHeartbeatsGoOn`.

**Wrong guesses** Refusing all deletes at a higher mark was considered, and not built. Disks that live data had taken past that mark could then never be freed.
The first ration lapsed whenever a merge gave space back for a moment, which let each burst of expiries through.

**Cost** A mass delete on full disks gets `OOM` between rounds, and must be repeated. While a peer is cut off no round ends, so deletes may stop sooner than they did.
A standby whose round holds up its source for 15 s [trims what a consistent promotion needs](full-standby-cannot-free-itself.md).
A round in which no merge fits still renews the ration, and [disks too full for any merge](disks-too-full-for-any-merge.md) still need more space.
