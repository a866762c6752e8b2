# A removed user came back

**Found by** a model testing the operator's verbs.

**Showed** Two verbs edited the cluster's file at once, and both exited 0. One undid the other, so a removed user still logged in, or no user was
left.

**Cause** Cause 12: each verb read, changed and replaced the file with no lock.

**Fix** `EditConfig` does all three under a lock on the file's folder, and every verb that edits the file goes through it. `nodes remove` reads the
file again after it has asked etcd.

**Test** `test_verbs_that_edit_the_file_at_once_all_take_effect`.

**Wrong guesses** None.

**Cost** None.
