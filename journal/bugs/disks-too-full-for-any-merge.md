# Disks with no room for the smallest merge stayed full (partly open)

**Found by** a model testing the store, and those that fixed [its](deletes-use-up-the-room-for-merges.md) [finds](expiring-hashes-use-up-the-room-for-merges.md).

**Showed** With no room for a merge, the space of deleted keys does not return. `EXPIRE` on every 20 kB string of full disks left them so for the 25 to 60 s that each of seven runs waited. In two, a read timed out too.

**Cause** A merge writes before it frees, and stops at three sixteenths of the reserve. A change of a long string's expiry is a few bytes in the log, which is what the ration of deletes counts,
but its flush writes the whole string again. Other programs' files could take the room too.

**Fix** Such an expiry counts as storing the string, and part of the reserve is held as a file. See [holding the room](../full-disks.md#holding-the-room).

A program that goes on taking all free space still gets that room, as it would whatever deletes free. A `storage.disk_limit` that is lowered to what is stored leaves none either.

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
