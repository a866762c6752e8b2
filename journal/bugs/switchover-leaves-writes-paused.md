# A fault of etcd left a `switchover` paused for good

**Found by** a model testing the changes of role.

**Showed** The standby's etcd stopped as the pause began. The command failed, and neither site took writes.

**Cause** Cause 1: only a failed drain resumed writes.

**Fix** The pause, the drain and the promotion share one deadline. After any failure writes resume, unless the promotion was sent and its outcome cannot be
learnt; then the command says so. A rerun may resume them too, since signing the heir voids what earlier runs sent.

**Test** `Switchover.ResumesWritesIfTheHeirsEtcdFailsBeforeItsPromotionIsSent`.

**Wrong guesses** Resuming under a later reign would lose what the heir acknowledged, if it had been promoted after all.

**Cost** If the heir's etcd dies during that one transaction, writes stay paused until it returns or the operator promotes a site.
