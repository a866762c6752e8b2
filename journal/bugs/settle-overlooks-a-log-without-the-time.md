# settle-outage overlooked a log whose node lacked the time

**Found by** a test on real processes, which failed in 3 of 34 runs.

**Showed** Just after a boot, the command settled one of two logs, and called that "1 of 1".

**Cause** A log opens before its node has agreed on the time. Until then it cannot tell that steady time has begun anew, and reports no outage.

**Fix** The command first waits up to 5 s for every node that answers to have the time.

**Test** `test_logs_with_different_outages_do_not_get_one_length`, which then passed 64 of 64.
