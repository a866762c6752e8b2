# A standby with room for its data stalled, or stopped, while it caught up

**Found by** `test_a_standby_with_room_for_the_live_data_catches_up_on_overwrites`, which took 154 s in one run of CI and timed out at 240 s in another.

**Showed** With five runs at once, the catch-up took 61, 68, 72, 74 and over 100 s. The slowest stood still four times, for 16 to 17 s each. With four logs it took 255 s.
In the simulator, a standby with 1 MB of live data and 10 MiB of room filled to its last byte, and had not moved a minute later.

**Cause** There were three.

- Disks fill for a moment whenever a compaction has replaced tables that a checkpoint still holds. A standby trims only to a checkpoint from before the *cut*, the time through which all logs are complete. One that holds the last entry is never before it, so the trim needs another entry, and that needs the trim.
  Only the limit of 15 s ended this. Meanwhile the log rewrote all its tables to free space, which took the reserve and freed nothing.
- Only sinks [slowed down as the room went](catching-up-fills-a-standby.md). A backlog of small batches goes through landers, which took all that came until they heard that the disks were full. Storing what they held then left no room for the commit of a trim.
  The process test has large batches, so this was not its cause.
- A sink is paced after its commit, and for a second at most. So it took two batches of 5 MB at once, and their flushes, out of a reserve of 8 MiB. Its limit also ignored that one disk takes the stripes of several owners.

**Invariant** The way back to one moment is given up only on full disks, for a source that waits, and once the cut has stopped. It goes early only if that makes room for the entries that restore it.
No model has that choice, and it changes only when a trim that was allowed is made. `src/log/owner/way_back.h` has it as a function with a table test.

**Fix** Full disks have the cut published every second. If trims would make room, a log waits half a second when the cut is at its own end, and otherwise 2.5 s. The source must have offered entries after that. No table is rewritten meanwhile.
A lander holds at most a sixteenth of its share of the room for peers, whose batches otherwise go to the sink. A sink takes only the start of a batch that is larger than a second's share.

Each row leaves one change out. These are simulated seconds for 24 MB, with two seeds. The longest stall is in brackets.

| Build | One log | Two logs |
| --- | --- | --- |
| All changes | 23 (2.2), 25 (2.6) | 35 (3.8), 20 (4.0) |
| Without the early trim | 91 (17), 75 (17) | 78 (17), 92 (17) |
| Without the landers' limit | Stopped, stopped | Stopped, 41 (4.2) |
| Without cutting batches | 22 (2.5), 25 (2.6) | 25 (4.9), 27 (5.0) |
| Without counting the owners | The same as with all | 27 (4.1), 25 (4.1) |
| Without all four | Stopped, stopped | 88 (17), stopped |

So the last two changes gain nothing that these runs show. They are kept as a bound on what a disk can owe when it fills: on real processes, four logs had left 24 MB of entries that no flush could free.
On real processes, four runs beside each other then took 55 to 59 s with one log, and two runs with four logs took 121 and 160 s. Another with four had not ended at 150 s. The machine was crowded throughout.

**Test** `OverwritingCatchUp.*` and `WayBack.*`. The process test is unchanged.

**Wrong guesses** That landed batches took the process test's room. And letting only the slowest log trim early cured one log, but four still stood for 15 s at a time.
Three ways to keep the way back were reasoned about, and not built. Entries from the reserve help only the slowest log, and only if a millisecond of them fits. Keeping the last millisecond out of the tables helps only that log too. A cut within a millisecond is one moment only if no other log has an entry in it.

**Cost** If the primary dies within seconds of such a trim, `promote --consistent` is refused, where it had 15 s before. The 15 s now count from when the disks filled, and no longer from the cut's last move.
Near full disks, a source may say for a moment that the peer's disks are full, and sends the rest of a batch again.

**Left** Logs that lead the slowest keep their replaced tables until the disks fill, so many logs on tiny disks catch up at under half of one log's pace.
`KeepingHistory.AFloodStopsShippingButNotTheFloorAndThenThatPasses` passes with 24 seeds, and with 12 if these four changes are left out. Its one hang may have been the landers', but that was not shown.
