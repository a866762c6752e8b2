# A member killed just as it starts etcd stalls a founding (open)

**Found by** a model reading the code.

**Showed** Two of three members found etcd while the third is off. The second is killed after it has started etcd, and before etcd has saved anything. At its next start it waits, and etcd has no quorum. No data is at stake, since the new etcd has none yet.

**Cause** The member removes its backing before it runs etcd, and the founder has no quorum to vouch for it.

**Fix** None yet. A backing that outlasted the start could vouch for a member that has lost its votes. Emptying all members and starting them begins the founding again.

**Test** `test_a_member_killed_before_etcds_first_save_joins_after_a_restart`, expected to fail. It is lenient, since an etcd bundled beside `harbor` cannot be held back, and then it is a race.
