# An export from before a promotion named no filter

**Found by** a model that attacked the fixes, on real processes.

**Showed** A filtered standby was promoted. `export --at` a time before that wrote half of the keys, with no word of a filter.

**Cause** The command read the present filter, which a promotion removes.

**Fix** It asks which keys the copy held at the chosen moment, as `restore` does.
`export --before-reseed` named no filter either. A branch does not record its parent's, and the reseed empties the parent. So the reseed now notes it in etcd.
A model found that a reseed which is killed just after making the branch leaves no note. Since 0.5.0, an export with no note says that the filter is unknown.

**Test** `test_an_export_from_before_its_promotion_names_the_filter` and `test_the_export_of_a_filtered_old_copy_names_the_filter`. Both failed before.

**Left** That note is made only from level 3 on, and is lost with etcd's contents.

**Cost** One key in etcd.
