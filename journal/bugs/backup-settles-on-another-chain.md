# A run succeeded before its new chains had a moment in common

**Found by** `BackupModelStories`, in 3 of 600 seeds.

**Showed** After a promotion a run succeeded, but the default restore gave the earlier reign.

**Cause** The run judged by the entries that it had fetched for each log, even if the log had since got another chain or base.

**Fix** Those entries count only for the base that they follow.

**Test** `BackupModelStories`. Seeds 245, 345 and 577 failed before the fix, and passed with its first form.
