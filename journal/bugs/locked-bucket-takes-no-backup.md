# A bucket that locks its objects took no backup

**Found by** a model that tested 0.4.1 against a stand-in with the rule that Amazon S3 documents. Amazon's own service was not tried.

**Showed** Every write got `400 InvalidRequest`, though the manual suggests such a bucket.

**Cause** Such a bucket wants `Content-MD5` or a checksum header. The SHA-256 in the signature does not count.

**Fix** Every write has `Content-MD5`, which other stores know too.

**Test** `test_a_bucket_that_locks_its_objects_takes_a_backup`.

**Cost** One more hash of each object, in the agent.
