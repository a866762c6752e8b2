# History answered for a time whose entries had been given up

**Found by** a model that tested the operator's tools on 0.4.0.

**Showed** After `accept-loss` on a primary, `history get` at a time before the loss gave nil, or an older value, with no error. A `restore` to that time then deleted the key.

**Cause** A time is turned into the last entry that is not later. Nothing told a log that had been quiet between two entries from one that had lost what lay between them.

**Fix** The first term after an accepted loss says so, in `Term::follows_loss`, and a time just before such a term is refused. Terms travel with the entries, so standbys and backups refuse it too.
Until the cluster is finalized the field is not written, and only that cluster refuses, by its record of the last accepted loss.

**Test** `KeepingHistory.ATimeWhoseEntriesWereGivenUpIsRefused`.

**Cost** One field of a term. After `--empty`, no branch or restore can be made of an earlier time, since those need every log.
