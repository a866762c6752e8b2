# Levels and rolling upgrades

Each upgrade stopped a whole site, shipped nothing until both sites were done, and had no way back.

## What others do

CockroachDB keeps the cluster's version apart from the program's, and once [raced finalizing with an old node's start](https://github.com/cockroachdb/cockroach/issues/24670). Kafka cannot lower its version either.
TigerBeetle pauses for about five seconds instead. A model's study gathered these, and tried 0.3.0 itself: it accepts unknown keys in etcd, but stops serving once the settings have one more field.

So rolling from 0.3.0 was possible, but would have kept two sets of rules for time and for commits. Rolling begins with 0.4.0.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where is the level? | In the settings, which each directory already binds and `recover` already finds. | A key of its own would be lost with etcd. |
| How does finalizing exclude an old node's start? | Each join expects the settings and writes one shared key, which finalizing expects. | The study proposed expecting every member's record. That misses a node with a new name, as `MEMBERS_ONLY` in the model shows, and those records change often. |
| What level does a cluster from 0.3.0 get? | The top one. | Level 1 would add a step, and protect nothing: no release has that ceiling, and there is no way back. |
| What may be shipped? | Nothing to a log whose level is lower. | A level in each term would let a finalized standby relay older entries. It needs another stored field, and finalizing in order does as well. |
| Which peer must be finalized first? | One that gets its entries from here. | With "every standby", two that name each other could never begin. |
| What pins the formats? | libclang reads every record from the source, in 8 s. | A list of samples cannot tell what it lacks. Registering records through templates would cost every build. |

The snapshot of 0.4.0 began with about 1,700 lines, and its samples have the bytes of the golden tests that it replaced.
It does not tell stored records from messages, since many are both. So every new field must be an `Added`.

## The cost of a roll

These are two runs on one machine, with 4 + 18 nodes, the default link and 5,000 writes a second. Other work kept its 32 cores at a load of 28 to 82. Each roll restarts all 22 nodes, and DR had every acknowledged write afterwards.

| Phase | Requests | Failed or unknown | Longest write, ms | Worst lag, ms |
| --- | ---: | ---: | ---: | ---: |
| No restart | 75,000 | 0, 0 | 36, 55 | 80, 87 |
| Restarts with one program | 225,000 | 0, 0 | 204, 106 | 154, 107 |
| Forward | 225,000 | 0, 0 | 104, 143 | 101, 119 |
| Back | 225,000 | 0, 0 | 1,607, 197 | 1,531, 147 |
| Forward by SIGKILL | 175,000 | 172, 271 | 189, 343 | 253, 303 |
| Finalizing both sites | 40,000 | 0, 0 | 44, 33 | 218, 232 |

The first roll back missed the goal of 1 s. Another program had taken all the machine's memory, and the kernel killed it at about that time. That is the likely cause, but the run's logs were not kept.
The kills left unknown outcomes, and no refusals. `finalize` took 0.14 to 0.24 s.

## Checks

Spin searches 132,465 states, and each of ten weakened rules fails. Of 1,000 seeds of the kind that mixes levels, two failed.
One was [an older bug of commits](bugs/fenced-owner-writes-past-a-gap.md). In the other, nothing restarted an empty node that had rightly exited, and tracing it showed [a flaw in the fence](bugs/stray-cluster-stops-old-nodes.md).

Three guards were then removed together: the check of each batch, the key of joins, and a join's expecting the settings. The three directed tests that are meant for them failed.

The earlier release in all these tests is this tree with a lower ceiling. It can read everything, so the simulator checks that it is never given the chance. The next release should roll from the real 0.4.0.

## Wrong guesses

- That the version of the settings would keep a level from falling. A restored etcd counts versions again, so logs and `recover` compare the levels too.
- That the sink's refusal was enough. A lander confirms a batch without reading it, so the source must check each one.
- That a default of level 2 was harmless. An empty directory has default settings, so at first no new log opened at level 1.
