# `checkpoint` gave up on slow work, and left space unfreed

**Found by** `test_dr_holds_incompressible_data_once_at_no_more_than_one_and_a_half_times`, which failed once before 0.4.0 and once in CI.

**Showed** After `checkpoint` had succeeded, DR held 1.78 and 1.63 times its data, where 1.46 is usual.

**Cause** Two fixed waits ended in silence. A log waited 20 s for its compactions, and a standby's log 3 s for etcd to say that all logs had passed it. After either, it kept replaced tables. Both can run out on a saturated disk. We do not know which did: the failing runs left no logs, and three runs on a loaded machine passed.

**Fix** A log that takes no writes, and has room, waits for its compactions for up to 30 minutes. A standby's log whose source goes on waits until the time of completeness has stood still for 15 s.

**Test** `RequestedCheckpoint.WaitsForTheSlowCompactionsOfAQuietLog` and `RequestedCheckpoint.TrimsAStandbyWhoseEtcdStalls`. Both failed before. The process test is unchanged.

**Cost** On a standby with a closed log, `checkpoint` waits 15 s instead of 3.

**Attacked** A model found that the command then waited 30 minutes for a compaction that could not read a table. Any unreadable extent now ends the wait. `test_checkpoint.py` shows that.
