# One damaged revision split etcd's members

**Found by** a model reading the code, and then shown on real processes.

**Showed** One bit was flipped in the revision of a node's record, on one member of three. `nodes evict` succeeded, and `status` then showed the node as evicted or not, by the member that it asked.
By the same cause two nodes could win one epoch. All that noticed was a line in a log, within about 30 s.

**Cause** The seal cannot cover the revision, and each member decides a conditional write from its own copy. From then on it holds other records, all with sound seals, and counts its revisions differently.

**Fix** After each transaction, and each read of the whole view, the same keys are read through a second member. If that differs, and the third does not bear the first out, the client turns away from it.
A read is then repeated, and a write has an unknown outcome. A record that has changed in between is told from a missed change by asking the first member for it at that revision.

**Test** `tests/processes/test_etcd_revisions.py`, which failed before.

**Wrong guesses** Reading the second member at the first one's revision passes a member that has missed the last write, since it counts one behind.

**Cost** Each transaction takes a second pass through etcd's log, and the view is read twice at a start. A member that hangs costs a process 200 ms once.
Silent members and watches [were left open](unchecked-etcd-member-gives-an-epoch-twice.md). The member is not mended: it has to be emptied.
