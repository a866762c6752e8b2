# A read-only user held up a log's writes through `WATCH`

**Found by** a model checking who can delay a log.

**Showed** A watched transaction that only ran an endless script held another client's `SET` for 0.9 s, and could be repeated. Without the `WATCH`, the `SET` took 12 ms.

**Cause** Watches are checked in the log's turn, so the whole transaction ran there.

**Fix** A read-only user's watches are still checked in turn, but a script or a long read then runs beside the writes. That try reads the watches' counts of changes again, after its snapshot is taken.

**Test** `LoginTest.AReadOnlyUsersWatchedScriptRunsBesideTheWrites`.

**Cost** Such a transaction takes two tries, and can get nil for a change that is still being committed.

Users still share cached scripts. That gives none more rights, since a script runs with its caller's access.
