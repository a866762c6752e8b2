# A backup took a lagging log for one that had stopped

**Found by** a model that tested real processes.

**Showed** One log was some seconds behind a rate limit. The run succeeded, and the restore lacked a write that DR had in another log before the run began.

**Cause** The run stopped waiting for any log that got nothing for 3 s. The latest moment of all logs then lay before that write.

**Fix** It stops waiting only if all of its logs stand still. After a minute it fails, with everything stored.

**Test** `TakingBackups.ARunWaitsForALogThatLags`, which failed before.
