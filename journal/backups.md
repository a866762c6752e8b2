# Backups

## The problem

History lies on DR's own disks and reaches a day. A study proposed a seed and its log, written to objects by agents, as FoundationDB stores an inconsistent copy plus its log.
It modelled 8.6 TB of increments a day for Tidewater, and days for a base. It found that libcurl 7.88 signs requests that SeaweedFS accepts if the query is sorted and encoded beforehand, and that SeaweedFS does not check a payload's sum. So each object is read back after it is written.

## The objects

Only the last of these was built. The counts are arithmetic, for 4,096 logs and a round every 320 s.

| Option | Why not |
| --- | --- |
| An object and a manifest for each log and round | 2.2 million objects a day, whatever the load. |
| Shared packs, and a state that is the sum of all manifests | Every start and every `list` reads them all. Two agents' ranges overlap, and a missing manifest has no name. |
| One base for all logs | One log's fork or lapsed hold would cost a base of everything. |
| **Shared packs, a chain for each log, and manifests that link back** | Chosen. |

Two agents of one log make a tree of links, and any path through it is a sound chain. So there is no lock, lease or conditional write, and a folder needs nothing that S3 lacks.
An empty seal follows each manifest, since otherwise a lost newest manifest would look like an older backup.

Pruning goes by stamps, and not by marking what is reachable. Marking trusts a listing to be complete. With stamps, a listing that leaves something out only deletes less.
It costs space: a pack stays until all logs of its agent have a newer base.

## The default restore

In 0.4.0 it was the last date that the furthest chains had in common. Later runs could move that back, or into a fork. The rule is now that what a successful run covered stays.

| Option | Why not |
| --- | --- |
| Record in each chain where it stood still | It mends one case of three, and no backup that 0.4.0 wrote. |
| Let each successful run store its restore point | The same for old backups, and a follower never succeeds. |
| Follow every chain at the end of each run, to prove it | A run would read all manifests. It says nothing about later runs. |
| **Work it out from the manifests, in a way that more manifests cannot lower** | Chosen, and the only one built. |

The search goes by reigns and steady time, and by no date. It then reads back through the manifests until it meets one that the moment has all of.

`BackupModelStories` checks the rule after each step of a random story. With the logic of 0.4.0, 12 of its 40 seeds fail.
I had assumed that two accounts of one chain differ only in length. Two agents can also finish one base at different times, which a failing seed showed me.

## Holds

A pin that followed its log already existed, but kept a checkpoint's tables too, which is up to a second copy of the log. A base is read from successive snapshots, so a hold now has no files.
Making the backup a peer would have reused the shipper, but a peer stops trims, and would need the store's keys on every node.

A hold lapses by what the directory already has: the times of its segments, and the pressure that history yields to. Safety does not rest on it, so a lapse needs no agreement with any agent.

## The restored cluster

The study had a plain standby that is promoted at the end. That would serve each log as soon as its seed was whole, at whatever time it stood, and `promote` would accept it half loaded. So `restoring` is a state of the role, and names the point.

| Deadlines could | Why not |
| --- | --- |
| Count the time since the backup, by the date | One wrong clock on new machines would expire keys for good. |
| Run on from the moment, as in a branch | Locks and sessions from a week ago would come back to life unasked. |
| **Lie beyond a gap, as after a power cut** | Chosen. It needed no code, and `settle-outage` gives either of the others. |

## What failed

I took "every log has an entry dated after the start" for a moment that can be restored. Thirty seeds agreed, and 400 [did not](bugs/backup-ends-between-clocks.md).
I also let any copy that lacked a chain's end [take its place](bugs/backup-from-a-deposed-primary.md), and took [a late log](bugs/backup-gives-up-on-a-late-log.md) for a stopped one.

## Measurements

The first two rows are of 36156194, on an idle machine of 32 cores. The store is a folder.

| What | Result |
| --- | --- |
| Worst log's lag p99, 20 + 40 nodes at 100,000 writes a second, 11 s each, in turns | Alone 62, 62 and 71 ms; during bases at full speed 65, 71 and 119; beside a follower 61, 61 and 84. The aim was 1.25 times, which one run missed. I did not find why. |
| 4,096 logs on 24 nodes, with 100,000 writes | The base took 5.0 s, an increment 2.4, `list` 0.06, `verify` 1.3 and the restore 9.9. The two runs made six objects, and a manifest has 490 kB. |
| MB/s for 600 MB that do not compress, with 1, 2 and 4 agents, at a load average of about 55 on 32 cores | Backing up 160, 110 and 114; restoring 132, 48 and 229. About 2 s of each backup is the wait for heartbeats. |
| The same for 1.2 GB, with 1 and 2 agents, at a load average of 130 to 190 | Backing up 18 and 159; restoring 20 and 54. The agents took 4.7 CPU-seconds for each GB stored, and 3.0 for each restored. |
| Again with 1, 2 and 4, at a load average of about 95 | Backing up 95, 176 and 212; restoring 84, 82 and 128. One agent with SeaweedFS on loopback: 53 and 122. Storing took up to 6.3 CPU-seconds a GB in the folder, and restoring 3.3. |

So the aim of 200 MB/s for each agent, growing with agents, is not shown. The one run on an idle machine met its time limit before it printed its figures.
