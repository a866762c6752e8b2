# A passing error of S3 ended a backup or a restore

**Found by** a model that tested 0.4.1 against a stand-in, in 3 runs of 3.

**Showed** One `400 RequestTimeout` ended a backup, and 3 s of `503 SlowDown` ended a restore. A second run worked.

**Cause** Only the status told which errors may pass, and five tries took about 3 s.

**Fix** That code is retried too. Once the store has served a request, or if it says that it is busy, a request is retried for five minutes. Before that, a wrong endpoint still fails after five tries.

**Test** `test_errors_that_pass_end_no_backup_or_restore`.

**Cost** A command whose store has gone for good takes five minutes to fail. It warns after a few seconds.
