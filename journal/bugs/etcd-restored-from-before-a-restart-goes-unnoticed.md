# etcd restored from before the nodes restarted went unnoticed

**Found by** a model testing the fix for [etcd restored under running nodes](etcd-restored-under-running-nodes-goes-unnoticed.md).

**Showed** Every node had restarted since the backup. `status` did not name the restore, plain `recover` found nothing, and `peer pause` wrote the old settings with a higher version. No loss was seen.

**Cause** The question went only to members that the old etcd had up, and was addressed to the processes that it recorded. A refusal counted as "no".

**Fix** It goes to any process of every member that is not evicted. Members that are marked down are awaited and believed only if no other answers, so a dead or cut-off node neither delays nor refuses a promotion.

**Test** `EtcdRestoredLive.IsToldOfBy*`, which failed before, and `EtcdRestoredLive.IsRuledOutWithoutWaitingForANodeThatIsDown`.

**Wrong guesses** Waiting the whole second for nodes marked down, once the others had failed, held up a report. `SurveyTest.NodeKnownToBeDownIsNotWaitedFor` caught that.

**Cost** One call to each node that is marked down. If no other node answers, a silent one costs 100 ms, or a second if none is marked up.
