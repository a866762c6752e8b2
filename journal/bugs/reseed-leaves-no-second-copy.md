# A reseed left no second copy until the new one was whole

**Found by** a model reading the limits that the manual listed.

**Showed** `rejoin --reseed` emptied every log first. If the primary was lost during the seed, so was all the data.

**Cause** A log has one state, and a seed begins in an empty one.

**Fix** The command first makes a frozen branch, `before-reseed`, which pins the old tables. A node drops it once the cluster is a standby and every log is whole again. `harbor export --before-reseed` reads it. A second reseed before then leaves it alone. A model that tested this fix saw `recover` delete it, as it does other branches that are not open, so it now keeps this one.

The old copy cannot be promoted. Some logs may already have their new seeds, and the mirror would need two states for each log.
It also gives way if the disks fill, since a reseed is how a full standby frees itself. And none is made if the disks are already low, a log is damaged, or the cluster has four branches. The command then says so.

**Test** `Reseed.KeepsTheOldCopyUntilTheNewIsWhole`.

**Cost** The old tables take their room until the seed ends, and making the branch takes seconds.
