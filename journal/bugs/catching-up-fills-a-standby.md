# Catching up can fill a standby with dead rows, and it stays full (open)

**Found by** a model testing full disks. 0.3.0 does the same.

**Showed** A standby had 28 MiB of live data on disks of 150 MiB, with a reserve of 16 MiB. It was off while 200 MiB overwrote the same keys. On its return it filled, and stayed full long after the writes had ended.
No compaction fitted, `checkpoint` hung, and a restart did not help. The same writes fit if the standby stays on. No data was lost, but shipping stops, so the primary's disks fill in time.
Larger reserves only stalled, in one run each. With 48 MiB and a link of 100 Mbit it caught up by itself in 2 minutes. With the default it was full at 90 s, and current at 126 s, after a checkpoint and a restart.

**Cause** This is likely, and not proved. Entries arrive faster than they are compacted, and the log that is not yet flushed counts for nothing but its own bytes when a batch is admitted.
Its flushes may use the reserve down to a sixteenth, while compaction stops at three sixteenths. For 15 s the standby also keeps the log and the replaced tables for a consistent promotion. That leaves [no room for any merge](disks-too-full-for-any-merge.md).

**Fix** None yet. The sink should count the flushes that it owes as used space, and trim before the room for one merge is gone. Adding space ends it.

**Test** `test_a_standby_with_room_for_the_live_data_catches_up_on_overwrites` is expected to fail. It also checks that the standby catches up once it has more space.
