# One map of slots to logs, which can change

**Problem.** A slot's log was `slot * logs / 16384`, and about 190 lines took the number of logs from the settings. [A split](split-handover.md) must change both while a cluster runs.
It cannot change the settings, since each change of those makes every log revoke its grant and commit. This is the first of a split's three stages. **No command makes a child yet.**

## The map

`core/base/log_map.h` has it. It is a function of two things: how many logs the cluster was created with, and a record for each child, with its parent, its slots and whether it has taken them.
A cluster with no child stores and sends nothing new, and has the map that it always implied. The view has the records, under `harbor/view/child/`.

| Choice | Instead of | Why |
| --- | --- | --- |
| A record for each child | One record with the whole map | Many logs split at once, and each would race for that record. Each change would also send the whole map to every node. |
| Of the children that have taken a slot, the highest id has it | A record of each log's present slots | A handover would change two records, and a view that had only one would show a slot with two logs, or none. This way any subset of the records is a whole map. |
| Ids have no holes, and a log may have no slots | The study's holes for ended children | The model needs a child that is ended, or not yet made, to answer and to store its reign, so it has to exist anyway. And promotions, moments, backups and the complete time all store lists by log number, whose formats now stay. It costs an idle log for each split that a promotion interrupts. |
| The old arithmetic, unless a table of 32 KiB names a child | Always a table | An unsplit cluster pays one predicted branch, and no cache line. Copies of a view share the table. |
| The view derives the map from its settings | A stored member | Tests and a branch's router fill in a view by hand, and would have had two numbers to keep alike. |

`Settings::logs` remains, as the number at creation. It is still right for the cluster's file and for telling peers apart, and nothing else should read it.

A directory has its log's *family*: its children's records, and its own. `recover` searches the first logs, and then again with the children that they name, until no more turn up. A child's own record outranks its parent's and etcd's.
For now a log adopts those records from the view when it opens, and never changes one. A new standby and a restored cluster will need that, since they are given a map.

The primary's map for following users, and a backup's source, carry the map once it has a child. A follower is routed by slot, since two sites may be at different steps.

## How it was checked

- **Nothing changed without children.** The simulator hashes the trace of a run. Seeds 1 to 60 had the same hash, events and answers before and after.
- **Everything asks the map.** `tests/simulated/clients/log_map_test.cc` starts clusters with scattered slots, a grandchild, a log of one slot and two logs with none. It covers routing, both scans, following users, a promotion, a reseed, a lost etcd, a backup and random stories. Those children are empty from their start, so no row moves. Its stories passed with seeds 1 to 120. Without the family in the directory, the test of a lost etcd fails.
- **A lookup costs what it did.** In a loop over random slots, three runs took 1.3 to 1.7 ns before and 1.3 to 1.8 ns after. With half of the slots in children it takes 6.2 to 6.8 ns, probably because the branch is then mispredicted. The larger of the table's entry and the arithmetic would give the same log with no branch; that was not tried.

## Foreign rows

`log/state/own_slots.h` is the first piece of the second stage, and no log uses it yet. `OwnEntries` filters a parent's entries for a child, and `OwnRows` hides a state's rows of other slots. A test with every kind of effect checks that the two agree.

- To get a foreign row is an error. "No such row" would turn a stale route into a wrong nil.
- A scan reports foreign rows as gaps, like deleted ones. A child with one slot would otherwise read all of its parent's tables for one page.
- The number of keys is scaled by a sample of the first 4,096 rows. That is poor if those share a hash tag.

Linked tables were not begun. They change the interfaces of the disk and the block store, which half of all files include, and more urgent work was waiting for the compiler.

## What the next stage must do

Paths are under `src/`. The rules are in [the handover](split-handover.md).

| Where | What |
| --- | --- |
| `log/format/edit.h`, `directory_state.cc` | An edit that changes `family`, for `split`, `take` and `end`. The parent must store a child's record before the child has a block, or `recover` misses it. Going back before `take` must clear `has_taken`, and `Empty` keeps it today. |
| `log/takeover/opening_for_writes.cc` | `AdoptFamily` must not take `has_taken` from etcd for a child that was made by a split. After opening, the owner must write its record to etcd if that differs. |
| `log/takeover/recovered_streams.cc`, `cli/operate/recover.cc` | A new child has an id before it has a directory, and `recover` doubts any log of which nothing is left. `ClusterWithData`, like `Membership::HoldsBlocks`, looks only at the first logs. A child's record that is left in another cluster's etcd is not blanked. |
| `cluster/members/placement` | Every id is claimed and opened as an empty log. A child must open only from its parent's links, and on another node. Ids need an author: the primary's etcd, in a transaction. Two reigns can still give one id to different slots, so `rejoin` must empty such a child and replace its record. |
| `core/runtime/disk.h`, `testkit/world/drive.h`, `storage/blocks` | `Disk::Link`, links that a simulated power cut undoes, and a call that links a holder's copies under new ids. `RestingTables::Count` must count a linked file once. |
| `storage/stream/extent_table.cc`, `storage/repair/collector.cc` | A linked extent keeps its parent's id, which its checksums cover, and only its copies get the child's. `IsGarbage` finds an extent by its copy's id, so it would pass a linked copy as garbage. |
| `log/commit/applier.cc`, `node/requests/past_requests.cc` | Wrap the engine's snapshots in `OwnRows`, with the slots that the log had at that position. A parent's seed must keep the rows that it has given until `drop`, since `end` may return them. |
| `log/rocks/database.cc` | `ExpiryFilter` should drop what `IsForeign` names, once the flushed position has reached `drop`. The memory engine needs the same. |
| `log/execute/sweeper.cc` | It keeps its place in the deadlines, and the `i` row says how far hashes are filed. Both pass foreign rows, so both must start again when `end` returns slots. |
| `log/execute`, `front/resp/session` | Only the view routes, and it may be stale. The log itself must refuse a slot that it lacks or has given, for reads too. Requests that were routed earlier, blocked commands and watches must then get `MOVED`. |
| `log/landing/lander.cc`, `node/requests/log_requests.cc` | A lander refuses a log that its view lacks as invalid. That must become an error that passes. |
| `front/resp/commands/scan_commands.cc` | Both scans are right only while the map stands still. If the slot of a `HARBOR.SCAN` cursor's tag moves to a child, the scan skips the logs between them. `SCAN` fixes its logs at the first call, and must add their children. |
| `front/resp/commands/log_commands.cc`, `cli/load/router.cc`, `cli/chaos` | `HARBOR.LOGS`. `bench`, `chaos` and `migrate` take the log of the last slot for the last log, and assume an even map. `HARBOR.LOG` refuses a log with no slots, though it may have had some. |
| `front/resp/session/peer_rounds.cc`, `node/requests/peer_catch_up.cc` | A parent's answer to `WAIT` must name its children. |
| `node/time/completeness.cc`, `cli/operate/promote.cc`, `one_moment.cc`, `past_moment.cc` | They count every id. A child should count only from `give` on. Lists by log number that were stored before a split are shorter than the map. |
| `cli/operate/rejoin.cc`, `switchover.cc`, `mirror/link/peer_link.cc` | The verbs refuse sites whose maps differ, and `rejoin` must not. Peers compare only their first logs, so a new standby must take its source's map before its seed. |
| `cli/operate/past_key.cc`, `replay.cc`, `restore.cc` | They use today's map for a past moment, or for an older export. |
| `cluster/members/records/branch.h`, `node/branches/branch_router.cc` | A branch has a log for each id of today's map. It must store the map of its moment. |
| `cli/backup` | A backup whose map has changed counts as another history, and a restore needs a cluster that already has its map. |
| `cluster/members/records/settings.h` | Rename `logs` to `first_logs`, so that the compiler finds new readers. It was left while much other work was open. |
