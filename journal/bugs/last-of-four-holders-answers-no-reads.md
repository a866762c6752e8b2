# The last of four 3x holders answers no reads

**Found by** a model testing [the fix for a restored etcd](unmarked-restored-etcd-vouches-for-a-former-owner.md), which brought it.

**Showed** Two of four nodes died, and 15 s later a third. The owner had every block and etcd was sound, but reads got `CLUSTERDOWN`. They had worked before that fix. Three dead nodes are past the tolerance, and no data was lost.
The last of a standby's four nodes gave errors too, though the third had stopped cleanly. Landers use the same proof, so that is probably the same bug.

**Cause** Two nodes cannot open a new extent, so the open one keeps four holders. An owner that hears from none of three fellow holders does not take etcd's word that it has no heir.

**Fix** etcd's word counts again [if most of its members have run on since the last proof](../restored-etcd.md#etcds-word-for-an-owner). An owner that wakes beside a restored etcd has the same memory, disk and keys, but that etcd has restarted.

**Test** `EtcdThatRanOn.VouchesForTheLastOfFourHolders`, which failed before. `EtcdRestoredLive.VouchesForNoFormerOwnerWhoseHoldersWereLongDown` is the case that must still get an error.

**Wrong guesses** Not counting the holders that were marked down at the owner's last good proof. That brought the reads back, but in the second case the owner confirmed position 4 after its heir had acknowledged 6. It was taken back.

**Cost** If most of etcd's members restart too, there are no reads until enough nodes return.
