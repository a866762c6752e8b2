# A shorter manual

The manual had grown to 108,000 words, and half of the README was known issues in the project's private terms. The aim was under 95,000 words, with a glossary added. A model did this work, and another [followed the result](#following-it). No person has tried it.

## What was cut

Commit 081fed65 has the earlier text.

| What | Words saved | Why |
| --- | ---: | --- |
| Rows of the error pages | 6,500 | A script printed each quoted message in full from the source. In most rows of the verbs' page, the message already gave the row's remedy. Those went, so the pages no longer list every message. |
| Lists of records' fields in `formats.md` | 3,000 | `tests/formats` has the same lists, and a test keeps them true. The page had already drifted: it listed 22 of the 34 `mirror` methods. Layouts that are packed by hand stayed. |
| The finer thresholds in `tuning.md` | 2,000 | They are constants in the code, and no setting changes them. The page keeps those that can explain a measurement. |
| Past runs, and a row for each model, in `testing.md` | 1,300 | Each model's first comment says what it shows. |
| Repetition in the tasks and the reference | 1,500 | Each fact now stands on one page. |

The promises were not cut, since their conditions are what make them true. Ten plain ones now stand before them.
Shortening sentences throughout was not tried: the pages were already terse, and that is how private terms arise.

Three statements were out of date. Two pages said that a standby never promotes itself, and one that users never reach a peer. The architecture page also said that timers decide only when to act, although a takeover waits only briefly for its peers.

The README's disaster was run as it is shown. So were a key's rotation, a third cluster, and the witness's example, on an encrypted pair. The tests run the tutorial and the runbook.

## Following it

A model that wrote none of the manual typed its commands, on the release's optimized program, with every host on loopback. It found no bug in the product.

| On | It followed |
| --- | --- |
| `harbor up` | The tutorial, history, `restore`, a drill, backups and a restore to a new cluster, a third peer, removing a node, and a lost etcd |
| `harbor up --witness --encrypt` | A fenced promotion, `rejoin` with and without `--reseed`, and `replay` |
| 6 + 18 encrypted hosts, each with its exported files | Deploying, users, a witness, a failover, answering alone, `rejoin`, switchover, rotation, erasure, a new master key, new nodes, a new disk, a lost etcd, `promote --consistent`, and rebuilding the primary |

It did not try the builds, the packages, SSH, systemd, S3 or a key service. It did not search the disks after the erasure.

| What went wrong | What the manual now says |
| --- | --- |
| `user add` failed straight after deploying, as etcd was not up. | Wait for `status --check` first. |
| An erasure's old key stayed in use, held for a backup whose agent was not running. That could last a week. | Run each backup before waiting. |
| The erasure's single `keys rotate` only adds the key, and exits with 1. | It links to both steps. |
| `backup list` and `prune` refused an encrypted backup, and an encrypted export has no lines to edit. | Those pages name the key and `keys decrypt`. |
| A switchover was refused although the standby was `current`, just after a time alone. | Look for that warning too. |
| The example's six nodes got the note about power cuts that was said to be for fewer than six. | It is for fewer than ten. |
| The path of a write skipped `own_grant.cc`, and gave `log_writer.cc` only the large batches. That of a takeover skipped `recovery.cc`, and read as if its steps were called in turn. | The architecture page has those. |

It also compared the guarantees and known issues with 081fed65. By the commits and the bugs' files, each bug that left the page has a fix, and so has the one wider promise, about a restored heir. Each open bug has its row.
One row said that only 0.3.0 and earlier stop for an upgrade, where any site below level 3 does. The upgrade page lacked the changelog's restart of etcd.

## Figures that left the manual

These are from earlier builds, and were not measured again.

### Client libraries

With the manual's settings, this is how long each library took to write again after `switchover` or `promote` had ended. A *dead* primary refuses connections. A *silent* one does not answer at all, as when its site has lost its network.

| Library | Switchover | Primary is dead | Primary is silent |
| --- | ---: | ---: | ---: |
| ioredis 6.2 | 0.3 s | 0.1 s | 1.0 s |
| node-redis 6.4 | 0.2 s | 0.1 s | 2.1 s |
| Glide 2.6 | 0.1 s | 0.1 s | Over 25 s |
| redis-py 7.4 | 0.2 s | 0.1 s | 5.9 s |
| go-redis 9.17 | 0.1 s | 1.2 s | 0.9 s |

Each time ends when one client had written to eight slots, over TLS. The figures are the worst of four switchovers, and one promotion of each kind, with four nodes in each site on one busy machine.

### Slow cases

- One write that names very many keys which are not cached holds up its log: 200,000 took 8 s, and over half a million take far longer.
- On a host that withheld CPU, 32 + 16 nodes with a tenth of payments had a write p99 of 78 to 182 ms, where 0.3.0 had 31 to 95. The cause is not traced.
- With ten logs on each node instead of one, a write took 1.6 to 2.1 times the CPU and two to four times as long. On separate machines, the worst log's lag was about six times as high.
- Offered twice their peak, two sites that shared one saturated disk did 68 to 98% of that peak and lagged up to 6 s.
- With a `storage.memory` of 128 MiB, pushes and pops on 1,000 long lists of one log did only 12,000 commands a second.
- Beside a client that keeps writing values of 15 MiB, other writes to that log take about 150 ms at p99.
- In a simulated site of 2,000 nodes, `recover` took 16 seconds to open every log.
- Without its profile (`PACKAGED=build`), the program cost about 5% more CPU on a primary.

### Long runs of tests

| Run | Commit | Result |
| --- | --- | --- |
| 20,000 new seeds | 78640e7a | [Three fail](test-runs.md#the-last-20000-seeds-of-041): two by known issues, and one by its limit of time. |
| 26 planted bugs | f9585e6 | Seeds catch all. |
| 10 bugs planted in commits through streams | 5a6fd881 | [Seeds catch all](checking-shared-commits.md#planted-bugs). |
| `address,undefined` | c54da813 | No report from `harbor chaos --seed 7 --seconds 90 --rate 300` |
| `thread` | c54da813 | No report from the same |

A model that wrote none of the server ran the audit, and found no violation. [Checking histories](checking-histories.md#the-audit-of-020) has the details.

| Commit | Where | Faults | Result |
| --- | --- | --- | --- |
| 8621e53 | 24 virtual machines, 16,000 writes a second | An upgrade from 0.1.0, 14 power cuts, stuttering, clock jumps, wrong identities, a promotion with four DR disks wiped, and `rejoin` | All 24 checks hold over 125,000 exchanges, and 5.7 million writes read back. |
| 8abf69a | The testbed | All 16 rounds | All pass, over 507,000 exchanges. |
