# A replay trusted the old primary's date across an outage

**Found by** a model, as what [the fix for a jumped date](replay-expires-keys-by-a-jumped-date.md) leaves.

**Showed** In simulation, a lost write comes after an outage of the old primary, in which its clocks stood still. The replay expires its key early, by the length of the outage.

**Cause** The deadline is placed from the fork, so it needs the length of that outage. The new primary never got the entries that record it, and the export gives only the dates.

**Fix** Such a write is listed as uncertain, and not applied. An operator who trusts the clocks removes `dating` from its line. To count the key's whole life from the replay would have revived expired keys even when all clocks were right.

**Test** `Replays.ExpireNoKeyEarlyIfClocksHidAnOutageAfterTheFork`, which was an expected failure.
