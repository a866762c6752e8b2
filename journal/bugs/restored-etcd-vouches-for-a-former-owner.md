# A restored etcd vouched for a former owner

**Found by** a model testing the operator's tools, as a lead. It was shown only in the simulator.

**Showed** An owner was paused, its heir took writes, and etcd was restored from before. The owner woke, reached no other node, and confirmed a stale end of the log.

**Cause** An owner whose holders do not answer proves its ownership by etcd. It did not look whether other nodes had marked that etcd as restored.

**Fix** The proof reads the mark in the same transaction, and fails if it is there. [Until some node has made the mark](unmarked-restored-etcd-vouches-for-a-former-owner.md), nothing that such an owner can reach knows better.

**Test** `EtcdRestoredLive.VouchesForNoFormerOwnerOnceItIsMarked`.

**Wrong guesses** That a read of keys would show it. In our runs the owner heard of the mark a moment before it would have answered one.

**Cost** Between such a restore and `recover`, a log with too few holders answers no reads.
