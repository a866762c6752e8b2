# `branch drop` believed an etcd that had just been emptied

**Found by** the simulator, before any release had it: seed 731581 at 82f55401.

**Showed** A drop succeeded while etcd was being lost, and `recover` brought the branch back.

**Cause** By the seed's log and the code, a new cluster had been founded in the empty etcd, and the command took the missing branch for one that had ended. The seed was not run again with the fix.

**Fix** It succeeds only if the settings show that the number was given and has ended.

**Test** `Branches.AreNotCalledDroppedByAnEtcdThatNeverHadThem`.
