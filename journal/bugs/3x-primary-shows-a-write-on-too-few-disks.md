# Below full width, a 3x primary shows a write that is on too few disks (open)

**Found by** a model fixing [the same bug on a standby](entry-shown-below-full-width-vanishes.md).

**Showed** A value that was read, but never acknowledged, was gone after the loss of its disks and etcd.

**Cause** A `3x` primary that cannot store its last write again still shows it.

**Fix** None yet.

**Test** `test_what_a_primary_shows_below_full_width_outlasts_two_disks_and_etcd`, which is expected to fail.

**Wrong guesses** None.

**Cost** A read can be undone by a further loss.
