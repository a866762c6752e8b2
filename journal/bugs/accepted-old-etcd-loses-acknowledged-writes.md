# An accepted release of etcd lost acknowledged writes

**Found by** a model testing the reports and hosts.

**Showed** With a lone member of etcd 3.4.16, a power cut just after a handoff lost the heir's writes.

**Cause** Cause 9: a lone member answered before it had synced (etcd's issue 14370). Its changelogs give the fix as 3.4.21 and 3.5.5.

**Fix** `harbor etcd` and the Debian package refuse releases before 3.4.21, and 3.5.0 to 3.5.4.

**Test** `EtcdFlags.AreRefusedForEachReleaseThatAnswersBeforeItSyncs`.

**Wrong guesses** None.

**Cost** Users of those releases must upgrade etcd. The tests run only 3.4.23.
