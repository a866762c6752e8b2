# A member killed just as it started etcd stalled a founding

**Found by** a model reading the code.

**Showed** Two of three members founded etcd while the third was off. The second was killed after it had started etcd, and before etcd had saved anything. At its next start it waited, and etcd had no quorum.

**Cause** The member removed its backing before it ran etcd, and the founder had no quorum to vouch for it.

**Fix** Before its first run a member notes the founding's token. The note counts only beside proof that etcd has saved nothing: a mark in the log's folder, which etcd itself removes as it makes the log, or
a log with no state in it. The member then joins whoever awaits it under that token. A log that is merely missing proves nothing.

**Test** `tests/processes/test_etcd_founding.py`. The two tests of a killed member failed before.

**Wrong guesses** Keeping the backing while etcd runs would vouch for a member that has lost its votes.

**Cost** Two small files during a founding. It relies on etcd replacing the log's folder whole, as the source of 3.4 to 3.7 does.
