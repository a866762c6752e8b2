# A log stayed unserved because its heir could not reach etcd

**Found by** a model testing the operator's reports.

**Showed** One node lost its way to etcd, and another died. The dead node's log was still unserved after a minute.

**Cause** Cause 10: all nodes computed the same heir, and only that one tried to claim. A planned handoff could name it too.

**Fix** Every 5 s that a log stays ownerless, one more node tries. An owner hands a log only to a node that has just read etcd, and looks for another if it must go.

**Test** `StuckLog.IsClaimedByAnotherIfItsHeirCannotReachEtcd` and `IsNotHandedToANodeThatCannotReachEtcd`; both failed before.

**Wrong guesses** Standing in only for ownerless logs misses the handoff, after which etcd names a live owner.

**Cost** A handoff takes one more call and one read of etcd.
