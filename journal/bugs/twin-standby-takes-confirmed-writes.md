# A twin of the standby takes confirmed writes

**Found by** a model testing seeds and identities.

**Showed** as a promotion without confirmed payments, which had gone to a second standby started from a copy of the first one's file.

**Cause** A peer was known only by its name and authority.

**Fix** A peer's cluster id is recorded when it first answers, before anything is sent or counted. Another gets nothing, and `status` says so, until `peer add`, `rejoin` or `switchover` names it.

**Test** `Confirmation.AnotherClusterOfThePeersNameGetsNothingUntilItIsNamed`.

**Wrong guesses** None.

**Cost** A field in the settings. A peer that is rebuilt on empty disks needs `peer add`. First contact, also after an upgrade, needs etcd. A copy of a standby's disks and etcd has its id, and is not told apart.
