# Disks with no room for the smallest merge stayed full (partly open)

**Found by** a model testing the store, and those that fixed [its](deletes-use-up-the-room-for-merges.md) [finds](expiring-hashes-use-up-the-room-for-merges.md).

**Showed** With no room for a merge, the space of deleted keys does not return. `EXPIRE` on every 20 kB string of full disks left them so for the 25 to 60 s that each of seven runs waited. In two, a read timed out too.

**Cause** A merge writes before it frees, and stops at three sixteenths of the reserve. A change of a long string's expiry is a few bytes in the log, which is what the ration of deletes counts,
but its flush writes the whole string again. Other programs' files could take the room too.

**Fix** Such an expiry counts as storing the string, and part of the reserve is held as a file. See [holding the room](../full-disks.md#holding-the-room).

A program that goes on taking all free space still got that room. A `storage.disk_limit` that is lowered to what is stored leaves none either.

**Wrong guesses** Charging a change of expiry its string's length against the ration was built, and taken out again. Three nodes with a reserve of 8 MiB were filled with 20 kB strings.
They got `EXPIRE` for 70 s, and then `DEL` for 45 s. Each cell is one run:

| `EXPIRE` | Without the charge | With it |
| --- | --- | --- |
| In 5 s, one at a time | Stayed full | Freed |
| In a day, one at a time | Stayed full, and took no `DEL` | The same |
| In 5 s, in pipelines of 1,000 | Not run | Took every `DEL`, but only 9 of 56 MiB were free |

In a shorter load with flushes of 64 KiB, the log stalled in none of three runs with the charge, and in four of four without. Merges were still being refused at their end.
The code had three gaps, and the runs do not tell which mattered. The ration is asked once for a whole batch, it ends once there is any room, and a round in which no merge fits renews it.
The charge would also hold a full standby with that reserve to about 26 such entries for each compaction, with all later entries behind them.

**Test** `BallastTest.*` and `test_renewing_long_strings_leaves_room_to_compact`. `OpenBugOfFullDisks.NothingIsFreedOnceNoMergeFits` is expected to fail.

## The second attempt

**Showed** Three nodes had disks of their own, of which another program took all free space twice a second. No delete succeeded in two minutes. In a unit test, committed entries were not applied while a flush found no room, so reads waited for them.

**Cause** The file could only be kept or removed whole, so the node had to guess when the other program had stopped. Two rules had already been tried for that guess. And the engine kept to its share of memory even if no flush could end.

**Fix** `Ballast` is now the disk through which blocks are written. A write that lacks room cuts its own size off the file, and each removal gives its size back. The guesses are gone. This also lets a branch be dropped on a device with no free byte.
On full disks, an engine whose flush has taken a second applies the rest of its log in memory.

**Cost** A full disk takes two more system calls for each write, and a third to cut the file. The file is three quarters of the reserve, where it was five eighths. An engine that cannot flush may pass its share of memory by its backlog and one ration of deletes.

**Wrong guesses** The first version made the file on a nearly full disk too. A model showed that three nodes which shared a disk then took each other's room, and refused all values. `Ballast.IsNotMadeOnADiskThatIsNearlyFull` tests that.
It also left only an eighth of a reserve beside the file, so clients' writes alone could end an etcd on that disk. Spending the file first, and leaving a whole reserve, was not enough: etcd still ended in four runs of four. So a node was made to give the file up when it seemed to fill the disk by itself. That [was wrong too](slow-filler-gets-the-whole-reserve.md), and etcd now has [room of its own](etcd-exits-on-a-full-disk.md).

**Left** A merge must write before it frees, so with no room at all nothing can be freed. That still happens if `storage.disk_limit` is lowered to what is stored, or if a node has no file when another program takes the room. Letting merges pass the limit would break the limit's own promise, and the operator can raise it again.
A program that retries many times a second can also take room between the cut and the write, or just after a removal. One that tried every 10 ms left the disks full in two runs of three. Only an allocator of Harbor's own, inside one large file, would close that gap.

**Test** `test_deletes_free_space_beside_a_program_that_keeps_taking_all_of_it`, `BallastTest.LendsItsRoomToOneMergeAfterAnotherBesideAProgramThatNeverStops` and `FullDisks.ShowAllThatIsCommittedThoughNoFlushFits`.
