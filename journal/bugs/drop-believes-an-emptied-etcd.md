# `branch drop` believed an etcd that had just been emptied

**Found by** the simulator, before any release had it: seed 731581 at 82f55401.

**Showed** A drop succeeded while etcd was being lost, and `recover` brought the branch back.

**Cause** A new cluster had been founded in the empty etcd, and the command took the missing branch for one that had ended.

**Fix** It succeeds only if the settings show that the number was given and has ended. With that alone added to its commit, the seed gets the new error and passes.

**Test** `Branches.AreNotCalledDroppedByAnEtcdThatNeverHadThem`.
