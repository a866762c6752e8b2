# The last of four 3x holders answers no reads (open)

**Found by** a model testing [the fix for a restored etcd](unmarked-restored-etcd-vouches-for-a-former-owner.md), which brought it.

**Showed** Two of four nodes died, and 15 s later a third. The owner had every block and etcd was sound, but reads got `CLUSTERDOWN`. They had worked before that fix. Three dead nodes are past the tolerance, and no data was lost.
The last of a standby's four nodes gave errors too, though the third had stopped cleanly. Landers use the same proof, so that is probably the same bug.

**Cause** Two nodes cannot open a new extent, so the open one keeps four holders. An owner that hears from none of three fellow holders does not take etcd's word that it has no heir.

**Fix** None. Let two nodes be cut off for long, and then the owner be paused. In one case the three others die. In the other they first meet again, take the log over and acknowledge a write, and etcd is restored from the start of the pause.
The owner wakes to the same memory, disk and keys in etcd, and to the same silence. So a rule that goes by those and answers in the first case gives a stale answer in the second. The error was judged the lesser harm.
A rule that goes by an unbroken connection to etcd was not tried. It would rest on what lies between the node and etcd.

**Test** `OpenBug.TheLastOfFourHoldersAnswersNoReads` is the first case, and is expected to fail. `EtcdRestoredLive.VouchesForNoFormerOwnerWhoseHoldersWereLongDown` is the second.

**Wrong guesses** Not counting the holders that were marked down at the owner's last good proof. That brought the reads back, but in the second case the owner confirmed position 4 after its heir had acknowledged 6. It was taken back.

**Cost** No reads until another holder answers.
