# At the upgrade, a retired disk locked out its replacement

**Found by** a model testing [the fix for disks replaced under 0.2.0](evicted-machine-displaces-its-replacement.md), which brought it.

**Showed** Under 0.2.0 three nodes were evicted, and their names given again. At the upgrade the retired machines started three seconds before their replacements, which then exited as superseded at every start. Over half of the logs failed reads.

**Cause** Of two folders from 0.2.0 with one name, whichever came second yielded.

**Fix** When a used folder first runs this release at another address than its record has, the record keeps that address. The folder there does not yield, so it displaces the other. 0.4.0 [replaced this rule](writes-stay-on-retired-disks.md).

**Test** `Duties.ADiskThatWasReplacedUnderAnEarlierReleaseYieldsThoughItIsUpgradedFirst`, which failed before.

**Wrong guesses** None. Refusing the first folder would also refuse a node that moved at the upgrade.

**Cost** One more field in a node's record. The retired disk still runs until its replacement starts. If a folder was copied to a new machine at the upgrade, the original displaces the copy when it starts, as under 0.2.0.
