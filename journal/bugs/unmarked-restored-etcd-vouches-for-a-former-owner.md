# A restored etcd vouched for a former owner until a node marked it (partly open)

**Found by** a model fixing [the case with a mark](restored-etcd-vouches-for-a-former-owner.md). It was shown only in the simulator.

**Showed** An owner was paused, and its heir acknowledged a write. etcd was restored from before, and the other nodes died before any had noticed. The owner woke and confirmed an end of the log that lacked the write.
It did that even if one fenced holder lived, and answered after etcd.

**Cause** Once too few holders could vouch, an owner asked only etcd.

**Fix** It first hears every holder that is up, and one that is fenced closes the log. If no other holder answers, and they are more than m, etcd's word is not enough.
A former owner is still fooled beside a holder that missed the heir too. That is [a past with no trace in reach](a-past-with-no-trace-in-reach-is-served.md).

**Test** `EtcdRestoredLive.VouchesForNoFormerOwnerThatReachesNoOtherNode` and `EtcdRestoredLive.VouchesForNoFormerOwnerWhileOneHolderKnowsBetter`; both failed before.

**Wrong guesses** That any rule would end all reads with too few holders to vouch. Demanding that the silent nodes be too few to write would: five nodes with three dead must go on.

**Cost** A read that etcd proves takes one more round to the holders, and waits up to 300 ms for one that is late. The last of four or more holders [answers no reads](last-of-four-holders-answers-no-reads.md), which is past the tolerance.
