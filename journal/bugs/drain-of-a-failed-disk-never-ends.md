# A drain of an unwritable disk never ended

**Found by** a model testing the storage.

**Showed** All data had moved, and the command still waited.

**Cause** Cause 10: it waited for the files to go, which such a disk cannot delete.

**Fix** If the node reports a failing disk, the drain ends once every log's owner says that no extent names it.

**Test** `test_a_drain_ends_though_the_disk_can_delete_nothing`.

**Wrong guesses** None.

**Cost** A field in a log's status.
