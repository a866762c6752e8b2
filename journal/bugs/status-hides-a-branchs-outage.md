# `status` hid a branch's outage

**Found by** a model that attacked the fixes of time.

**Showed** After a boot and `settle-outage`, a branch's keys still gave errors, and `status` named no outage.

**Cause** The advice looked only at the cluster's own logs, though nodes also report their branches'.

**Fix** A note for each such branch, with the command that settles it. It is no warning, since the mirror is sound.

**Test** `test_status_names_a_branchs_outage`, which was an expected failure.

**Cost** None.
