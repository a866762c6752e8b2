# `status` advised emptying a log that DR held whole

**Found by** a model that followed the messages on real processes.

**Showed** A primary lost six of eight disks while DR was current. `status` and `accept-loss` offered only to start nodes or to accept the loss. After that the primary served 162 and 102 of 200 confirmed keys, in two runs, while DR had all 200.

**Cause** A log's message knows nothing of roles or peers, and only the manual said to promote.

**Fix** One function names a primary's peers. `status` puts that first, and `accept-loss` prints it and refuses without `--force`. Many messages offer `accept-loss`, so the guard is in the verb.
A loss from which every key can be built again is exempt, since a promotion would lose more. The guard does not ask the peer: a silent one may hold everything.

**The same kind elsewhere** We read every message and page that says to empty, evict, reseed or drop something.

| Advice | What it overlooked |
| --- | --- |
| A node of another cluster: "empty this one" | It may be the only copy. It now says to set the folder aside. |
| An evicted node: "empty its data folder" | Its blocks may be what a log has lost. |
| `recover`: "Start or evict the missing nodes" | Only a disk that is gone may be evicted. |
| `promote`, of logs from two primaries: "empty this cluster's nodes" | It is said when the primary is probably gone. |
| The manual's page on lost data | Backups and other standbys. |
| `rejoin`, with or without `--reseed` | Nothing. It exports what it drops, or keeps it as a branch. |

**Test** `test_following_the_advice_of_a_damaged_primary_keeps_what_its_standby_holds`, and `ReportTest.APrimaryThatHasLostKeysIsToldOfItsPeersFirst`.
