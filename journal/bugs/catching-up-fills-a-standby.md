# Catching up filled a standby with dead rows, and it stayed full

**Found by** a model testing full disks. 0.3.0 does the same.

**Showed** A standby had 28 MiB of live data on disks of 150 MiB, with a reserve of 16 MiB. It was off while 200 MiB overwrote the same keys. On its return it filled, and stayed full long after the writes had ended.
No compaction fitted, `checkpoint` hung, and a restart did not help. The same writes fit if the standby stays on. No data was lost, but shipping stops, so the primary's disks fill in time.
Larger reserves only stalled, in one run each. With 48 MiB and a link of 100 Mbit it caught up by itself in 2 minutes. With the default it was full at 90 s, and current at 126 s, after a checkpoint and a restart.

**Cause** Nodes tell each other every 200 ms whether they are full, and a backlog arrives at the link's speed. It took the reserve before the sink had heard, and its flushes were still owed.
Flushes may use the reserve down to a sixteenth, while compaction stops at three sixteenths. That left [no room for any merge](disks-too-full-for-any-merge.md). This is inferred from the cure.

**Fix** In a second, a node's sinks take at most a quarter of its free space above half of the reserve. So they reach the reserve slowly, and compaction keeps pace.

**Cost** Tiny disks catch up slowly: 150 MB into 75 MiB took about 38 s, and 300 MB into 150 MiB 50 s. An eighth a second took 60 s and over 70 s. With the default reserve, a node's limit is never below 64 MiB a second.
The larger reserves above were not run again. A standby that keeps entries for `log.retention` can still be full for some seconds, until it has trimmed them.

**Test** `test_a_standby_with_room_for_the_live_data_catches_up_on_overwrites`. Without the fix, the standby had not caught up after two minutes.
