# A restored etcd vouched for a former owner until a node marked it

**Found by** a model fixing [the case with a mark](restored-etcd-vouches-for-a-former-owner.md). It was shown only in the simulator.

**Showed** An owner was paused, and its heir acknowledged a write. etcd was restored from before, and the other nodes died before any had noticed. The owner woke and confirmed an end of the log that lacked the write.
It did that even if one fenced holder lived, and answered after etcd.

**Cause** Once too few holders could vouch, an owner asked only etcd.

**Fix** It first hears every holder that is up, and one that is fenced closes the log. In 0.3.0 one other holder's answer then sufficed, so an owner was still fooled beside a holder that had missed the heir too.
Now etcd's word counts only [if most of its members have run on, or the unheard nodes are too few to write](../restored-etcd.md#etcds-word-for-an-owner).

**Test** `EtcdRestoredLive.VouchesForNoFormerOwnerThatReachesNoOtherNode`, `EtcdRestoredLive.VouchesForNoFormerOwnerWhileOneHolderKnowsBetter` and `EtcdRestoredLive.VouchesForNoFormerOwnerBesideAHolderThatWasPausedToo`; all failed before.

**Wrong guesses** That any rule would end all reads with too few holders to vouch. Demanding that the silent nodes be too few to write would: five nodes with three dead must go on.

**Cost** A read that etcd proves takes one more round to the holders, and waits up to 300 ms for one that is late. If many nodes are unheard, it also takes one to etcd's members.
