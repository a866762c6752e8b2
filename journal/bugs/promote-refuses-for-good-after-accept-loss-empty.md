# A log that was given up blocked `promote` for good

**Found by** a model testing the changes of role.

**Showed** After `accept-loss --empty`, every promotion waited for a seed from a primary that was gone.

**Cause** Cause 8: such a log looks like one that was never seeded.

**Fix** `accept-loss` notes the log in etcd, and `promote` lets it be empty, and says so. The note lapses when the cluster next becomes a standby, as after a
reseed.

**Test** `test_a_standby_is_promoted_after_one_of_its_logs_was_given_up`.

**Wrong guesses** None.

**Cost** A new record, `harbor/given_up/<log>`, which does not outlive a loss of etcd.
