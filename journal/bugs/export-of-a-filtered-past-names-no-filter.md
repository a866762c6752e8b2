# An export from before a promotion named no filter

**Found by** a model that attacked the fixes, on real processes.

**Showed** A filtered standby was promoted. `export --at` a time before that wrote half of the keys, with no word of a filter.

**Cause** The command read the present filter, which a promotion removes.

**Fix** It asks which keys the copy held at the chosen moment, as `restore` does.

**Test** `test_an_export_from_before_its_promotion_names_the_filter`, which failed before.

**Left** `export --before-reseed` names no filter. A branch does not record its parent's, and the reseed has emptied that. `test_the_export_of_a_filtered_old_copy_names_the_filter` is expected to fail.

**Cost** None.
