# History answered for a time whose entries had been given up

**Found by** a model that tested the operator's tools on 0.4.0.

**Showed** After `accept-loss` on a primary, `history get` at a time before the loss gave nil, or an older value, with no error. A `restore` to that time then deleted the key.

**Cause** A time is turned into the last entry that is not later. Nothing told a log that had been quiet between two entries from one that had lost what lay between them.

**Fix** The id of the first term after an accepted loss names that loss, and a time within it is refused. Ids were always odd, and such a one is even, with the low bits of the loss's position. Terms travel with the entries, so standbys and backups refuse that time too.

The first fix used a new field of the term, which had to wait for `upgrade finalize`. A model that tested it got an old value from the standby for a loss before that. An id passes through nodes and agents of 0.4.0 unchanged, at any level.
A primary also remembers where 0.4.0 last accepted a loss in each log, and its next term names that. A chain that had ended by then never gets that term, and still answers. Of earlier losses 0.4.0 kept no record anywhere: they look just like a log that was down. So 0.5.0 [refuses a time between two old terms](../old-data-in-doubt.md), which `UnnamedLoss.*` and `UnnamedLosses.*` test.

**Test** `KeepingHistory.ATimeWhoseEntriesWereGivenUpIsRefused`, `CoveredWrites.ATimeThatWasLostBeforeFinalizingIsNotRestored` and `History.AnyLaterTermMayNameALoss`.

**Cost** Such an id has only 38 random bits. After `--empty`, no branch or restore can be made of an earlier time, since those need every log.
