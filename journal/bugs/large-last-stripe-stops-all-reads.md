# A large last stripe stopped all reads below full width

**Found by** a model that compared the documents' caveats with their promises.

**Showed** A `3x` log whose last stripe was over 1.4 MB, and not known to be committed, served nothing until three nodes were up.

**Cause** Later takeovers demand the end that an heir records, so it [had to keep the stripe in etcd](last-stripe-below-full-width.md). But such a stripe is [no longer shown](3x-primary-shows-a-write-on-too-few-disks.md), so nothing rests on it.

**Fix** The heir records that the extent ends before that stripe or after it. The next one judges the stripe by the usual rule.

**Test** `TornStripeTooLargeForEtcd.*`, whose log did not open before. `takeover.pml` with `READS_ONLY` holds, and is stuck with `DEMAND_WITHHELD`.

**Wrong guesses** None. If the stripe is the spare's first, the open extent's end must be recorded too. Without that, one of the tests fails.

**Cost** None.
