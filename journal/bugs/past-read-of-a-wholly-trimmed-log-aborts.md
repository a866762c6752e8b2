# A past read of a log that kept no entry stopped its node

**Found by** the simulator, in about 3 seeds of 500, before any release had it.

**Showed** A node failed an assertion when it was asked for a past time just after a trim had taken its log's last entry, with no history kept.

**Cause** The search assumed that the log's last entry, which it knew to be later, could be read. A fix for times in the oldest segment had removed the check that covered this.

**Fix** Such a time is not in history.

**Test** `PastTimes.ALogThatKeepsNoEntryAtAllHasNone`.
