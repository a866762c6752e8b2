# An import from a split-off replica deleted another source's keys

**Found by** a model that tested [the fix for lost notes](import-loses-its-notes-in-a-failover.md), which caused it. No release had it.

**Showed** A replica was split off, and each server kept half of the keys. The first was imported. Importing the second with `--replace` then deleted the first one's keys from Harbor.

**Cause** A split looks like a failover, so the second import took the first one's notes.

**Fix** A fork alone no longer gets the notes of an import that has succeeded; the operator is asked. Notes that have gone over to a fork refuse the server that they left.

**Test** `test_a_replica_that_is_split_off_deletes_no_key_of_a_finished_import`, `test_notes_that_went_over_to_a_replica_do_not_serve_its_former_primary`.

**Cost** After a success and then a failover, the operator must rename the notes unless the old primary is back as a replica.
