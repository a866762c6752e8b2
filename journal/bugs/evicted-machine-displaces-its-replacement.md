# An evicted machine displaced the node that had taken its name

**Found by** a model testing the operator's tools.

**Showed** Three nodes were drained, evicted and removed, and `nodes add` gave three new ones the same names. When the retired machines booted, they were let in, and their replacements exited as superseded.
In one run of three, 2 of 16 logs stopped as lost, and `status` offered `accept-loss --empty`.

**Cause** An empty disk ends its name's eviction, and nothing then told the evicted disk from its successor.

**Fix** A node's record notes when it was last readmitted, and its identity file keeps that number. A folder with an earlier one is refused.
A model testing that found that disks replaced under 0.2.0 were still let in, since that release kept no trace of the eviction.
A folder that has never run this release, whose name has at another address, now yields as a superseded one does.

**Test** `ReplacedNode.*` and `Duties.ADiskThatWasReplacedUnderAnEarlierReleaseDisplacesNothing`, which failed before.

**Wrong guesses** Never giving a name twice would miss a machine that the operator replaces under its old name.

**Cost** One more field in each of two records. A folder whose identity file is damaged is still let in. So is any, between a `recover` and the replacement's next join.
One from 0.2.0 gets in while its replacement is off, as an old disk of that node would, and [stops when the replacement starts](retired-disk-locks-out-its-replacement.md).
