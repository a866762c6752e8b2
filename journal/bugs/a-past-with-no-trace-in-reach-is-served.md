# A past that nothing running can tell from the present is served (no fix exists)

**Found by** a model fixing [the wait for absent holders](old-state-is-served-while-its-holders-are-off.md).

**Showed** etcd and one node were put back from the same moment, and the two nodes that had joined since stayed off. A confirmed key read as nil.

**Cause** Every copy of the later directory is off or rolled back. So is [every node that saw more of etcd](bystander-of-a-restore-is-not-heard.md). What is running looks just as it would after a fault that Harbor must ride out:

| What happened | What it looks like |
| --- | --- |
| etcd, or the file given to `recover`, is from before the true holders were added | A site that never had them |
| etcd is restored, at most m true holders are off, and the others are rolled back or emptied | A power cut from which m nodes stay away |
| etcd is restored, the true holders are off, and an old holder was cut off throughout and never restarted | Three deaths in a large site, and a pause of etcd |
| etcd is lost, and more than m disks are rolled back | The loss of etcd alone |

**Fix** An etcd that is restored from files [now counts as lost](../restored-etcd.md#the-seal), and an owner that stayed up [is no longer fooled](unmarked-restored-etcd-vouches-for-a-former-owner.md). None exists for a takeover after whole disks went back. In the first row etcd, the disks and the answers can be byte for byte those of the harmless case, so a rule that refuses one refuses every start of every site.
The same holds for the others, where the price is the promise to go on without m nodes, or every takeover beside three dead ones.
A node that loses power may not have saved its last second of etcd's changes, or 20 s in a cluster of 1,000.
A peer that remembers more does stop the log. So does the first node that returns with the true directory, or with more of a restored etcd, before repair deletes anything there.
After `recover`, so does [one with only later blocks](repair-deletes-later-blocks-that-recover-missed.md).

**Tried again.** A peer that was starting at the same time [is now heard](peer-that-starts-too-is-not-heard.md), and a standby that went back [catches up before it is read](source-forgets-a-watermark-when-its-log-moves.md). On real processes, each site of a pair was put back whole beside its running peer, and gave no nil. With 0.4.0, a standby whose primary had restarted gave one.

No rule can do more if no peer answers. Take the moment of the snapshot, and let the power fail then, with the same nodes staying off. Every byte on the running machines is the same, and so is every answer.
If at most m nodes are off, that site must come back by itself, and its primary must not wait for DR. Waiting for nodes that the file lists but that never joined fails in the same way.

A node that has run since, but holds none of a log's later blocks, stops that log only until `recover --force`. A tester put back etcd and six of seven disks, and one log was then served short beside the seventh.
That node had a landing stream's later history. But a stream frees a log's entries once they are stored, so it is no sure witness, and none was built. `OpenBugOfABystander.ItIsNotHeededAfterAForcedRecover` is expected to fail.

A peer that was added after the snapshot [is now heard too](site-that-was-put-back-ignores-a-later-peer.md).

**Test** `test_etcd_and_a_disk_rolled_back_together_give_no_nil_while_the_others_are_off` is expected to fail. It removes the seal, as a stand-in for a disk's snapshot. `test_etcd_seal.py` has the same steps with copied files, and passes.

**Cost** A wrong answer until then, and two histories that cannot be merged. Start every node, and run `harbor recover --force` with the current file, after restoring anything.
