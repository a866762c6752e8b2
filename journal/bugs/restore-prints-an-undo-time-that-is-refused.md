# A restore printed a time for its undo that was refused

**Found by** the independent check, by a model.

**Showed** If the primary's ruler died about when a restore printed its plan, the undo was refused for good, since that time was ambiguous.

**Cause** The restore took the present date, and did not ask whether it names one moment in all logs. Between a log's last entry under one ruler and its first under the next, it does not.

**Fix** Before it prints a date, the restore looks it up as the undo will. That also gives every log an entry just after it. If it is refused, a later one is tried. After 20 tries the restore goes on, since a date that the clocks show twice stays ambiguous, and an undo must then give an age.

**Test** `test_a_restore_can_be_undone_though_the_ruler_dies_as_it_names_the_time`, which failed before. Four simulated versions of it did not.
