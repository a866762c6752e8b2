# A restored etcd vouches for a former owner until a node marks it (open)

**Found by** a model fixing [the case with a mark](restored-etcd-vouches-for-a-former-owner.md). It was shown only in the simulator.

**Showed** An owner was paused, and its heir acknowledged a write. etcd was restored from before, and the other nodes died before any had noticed. The owner woke and confirmed an end of the log that lacked the write.

**Cause** An owner whose holders do not answer proves its ownership by etcd. That again names it, and nothing in its reach knows better.

**Fix** None. Stop every node before restoring etcd, and run `recover --force` afterwards. Refusing all proof by etcd was not tried: it would end reads with too few holders to vouch.

**Test** `OpenBug.ARestoredEtcdVouchesForAFormerOwnerUntilItIsMarked` is expected to fail. `EtcdRestoredLive.VouchesForNoFormerOwnerOnceItIsMarked` is its control.

**Wrong guesses** None.

**Cost** None.
