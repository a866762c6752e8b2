# A member restarted during a founding left etcd without a quorum

**Found by** a model testing faults.

**Showed** Two of three members were emptied. The first founded etcd, and the second was restarted before it had joined. It then waited for good, and once the third returned with its old data, it exited at each start.

**Cause** A member knew only in memory that it had backed a founder. The founder had no quorum to vouch for it, and the word of the earlier etcd's member counted for more.

**Fix** A member stores its backing before it gives it, and removes it before it runs etcd. While it has one, it joins if that founder awaits it, whatever others remember.

**Test** `tests/processes/test_etcd_founding.py`, which failed before.

**Cost** A small file in the member's folder during a founding. The backing cannot be kept while etcd runs, since it would then vouch for a member that lost its votes.
