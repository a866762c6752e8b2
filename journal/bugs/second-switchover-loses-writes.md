# A killed `switchover` could be finished for another cluster

**Found by** a model testing the changes of role.

**Showed** Its first target had been promoted and had taken writes. The second run promoted a third cluster over it, and exited 0.

**Cause** Cause 1: any deposed cluster was taken for an interrupted run.

**Fix** The pause records its heir, that heir's reign and the reign then followed. Only such a pause is continued, and only for that heir.

**Test** `KilledSwitchover.IsNotFinishedForAnotherCluster`.

**Wrong guesses** None.

**Cost** If etcd is lost during the pause, or an earlier release began it, it takes `promote` to end it.
