# A lone etcd that was killed in its first start never served

**Found by** a model testing the faults that other systems have reported.

**Showed** After a kill within 10 ms of `member/wal` appearing, etcd ran for ever as a member of nothing.

**Cause** etcd makes its log before it writes the members into it, and Harbor took the folder for a founded member.

**Fix** A log that ends before its first saved state is no data: that member has neither voted nor confirmed anything. It is set aside.

**Test** `test_a_lone_member_starts_after_a_kill_before_it_saved_anything`.

**Wrong guesses** None. A marker cannot be written once etcd serves, since `harbor etcd` has become etcd by then.

**Cost** Harbor reads the first records of etcd's log.
