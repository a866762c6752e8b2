# An agent at the deposed primary made the default restore give its fork

**Found by** a model testing backups on real processes, in 3 runs of 3.

**Showed** A run from the promoted site succeeded. An agent that still read the old primary then stored one more round. The default restore had the writes that were given up, and none of the new primary's.

**Cause** A log's furthest chain was chosen by its date and stage. An agent told the node only of its own chain's reign, and never looked at the store before it reported success.

**Fix** Chains rank by reign, then by keys, then by position. A run that finds itself overtaken starts again, and the deposed site then refuses it. See [the default restore](../backups.md#the-default-restore).

**Test** `CoveredWrites.ALaterReignWinsOverALaterDate`, `CoveredWrites.ARunThatALaterReignOvertakesFails` and `test_old_backups.py`, which failed before.
