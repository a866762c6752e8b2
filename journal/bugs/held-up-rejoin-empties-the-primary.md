# A suspended `rejoin` emptied the primary

**Found by** a model testing the changes of role.

**Showed** A `rejoin --reseed` was suspended, run anew, and followed by a switchover back. When the first went on, it deposed and emptied the primary, and
exited 0.

**Cause** Cause 1: the roles were checked once, and then set whatever they had become.

**Fix** `RoleChange` is now the only way in which a verb changes a role or takes a log back. Each step signs a record in etcd, in one transaction with the
settings, and commits only if that record, the role, the era, the followed reign and the demotions are as the command last saw them. No command waits for
another, so a dead one blocks nothing.

**Test** `HeldUpRejoin.LeavesAClusterThatIsThePrimaryAgainAlone` suspends it at every step. `Crowd.LosesNothingOnTwoSitesOrThree` overlaps, suspends and kills
random verbs: on 0.2.0, 2 of its first 220 seeds lose data.

**Wrong guesses** Comparing the settings' version fails needlessly, since nodes raise it for addresses and clocks. Comparing the standing alone misses two
commands on one deposed cluster. A rerun of a finished `switchover` was refused when the standby joined the new reign midway, so the demotion now records that
reign.

**Cost** A new record, `harbor/view/change`. Of two commands on one cluster, the earlier exits 1.
