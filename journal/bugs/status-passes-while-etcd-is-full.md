# `status` found nothing to do while etcd was full, or lacked a member

**Found by** a model testing the operator's tools.

**Showed** With etcd's space alarm raised, `status` said "To do nothing", and `promote` then failed. A dead or hung member was never named either.

**Cause** Cause 10: one read from any member was taken as proof that etcd works.

**Fix** Each member is asked for the alarms, which goes through etcd's log. An alarm is critical advice, and a silent member a warning.

**Test** `test_status_names_etcds_alarm_and_its_silent_member`.

**Wrong guesses** None.

**Cost** A report makes one call to each member, and takes 1.5 s if one hangs.
