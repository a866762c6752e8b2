# A full standby took no deletes, and trims what a consistent promotion needs (partly open)

**Found by** a model reading the limits that the journal listed.

**Showed** In simulations, a standby with only its reserve left took no entry for a minute, not even heartbeats, which stood for deletes. With one log 10 s behind, it trimmed the other, and `promote --consistent` then refused.

**Cause** A full standby refused every batch, whatever it held. It trimmed past the time when all logs were complete, since it could otherwise [never take the entries that move it](../going-back.md#a-checkpoint-on-a-standby), and did so even with its source gone.

**Fix** It now takes what a full primary takes, from the same part of the reserve: each batch up to its first entry that stores a value. It trims past
that time only if the time has stood still for 15 s while a source offers entries, or [sooner if that makes room](full-standby-waits-for-its-own-entries.md).

Two limits are left. Deletes behind a value that does not fit must wait, since readers see a prefix. And where the old entries take up the room that a
live source needs, one of the two must give way. Keeping them would stop shipping until the primary's disks filled too, to serve a promotion that is
optional, so they go. `promote --consistent` then refuses until the other logs have caught up.

No fix exists for the first. Every state before the deletes is too large, so the standby could only jump past them, and must keep its present state until the new one is whole.
If the values that remain do not fit beside it, something that it has confirmed must go first. That is `rejoin --reseed`, which needs an operator's consent, and works on full disks.

Nor does one exist for the second, if a log is stuck at its source. Let the others overwrite all their keys, on disks that hold the data once but not twice. A consistent promotion needs the old values, and confirming the writes needs the new. Holding the leading logs back only chooses the old ones, and a disaster then loses far more.

Where no log is stuck, the leading logs now wait. In simulation, two logs had ten minutes to catch up on, and one began 80 s late. The other filled the disks, the late one could then take nothing, and the first was trimmed.
So on tight disks whose history is spent, a log that lags by 30 s takes no entries while it leads the slowest by 25 s, [as of 15 s ago](tight-standby-holds-back-its-slowest-log.md). It waits only while that one gains on its source, which is judged every 25 s. After a vain wait it does not wait for ten minutes.
A log that is current never waits, since clients may be waiting for its receipts. So it can still fill the disks beside one that lags for long.
That costs a waiting log its lead if the primary dies meanwhile, and its source says that the peer's disks are full. `UnevenCatchUp.*` are its tests.

**Test** `FullStandby.*` and `tests/processes/test_full_standby.py`. `OpenBug.AFullStandbyTrimsWhatAConsistentPromotionNeedsForASourceThatWaits` is expected to fail.

**Wrong guesses** Letting the logs that are behind catch up in the reserve was considered, and not built. After a cut they may be hours apart, and a
spent reserve stops the compactions that free space.

**Cost** A full standby that can only go on by giving up that time resumes 15 s later than before.
