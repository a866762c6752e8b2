# Flushes of another database kept an import from finishing

**Found by** a model that tested 0.4.0.

**Showed** A cache in database 1 was flushed every second. The import of an idle database 0 began again 30 times, and gave up.

**Cause** Tracking reports a flush without its database, and each was taken for the chosen one's.

**Fix** After a `FLUSHDB` the import looks at a sample of its keys, and scans again only if one has gone unreported. The count at the end covers what a sample misses. Any flush that is no `FLUSHDB` still starts a new scan.

At first no sample was taken after Ctrl-C, so a flush of expiring keys passed for their expiry. A model that tested the fix found that.

**Test** `test_a_flush_in_the_quiet_second_is_seen`, `test_only_a_flush_of_its_own_database_starts_an_import_again`.

**Cost** None.
