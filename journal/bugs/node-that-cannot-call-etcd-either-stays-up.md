# A node whose calls all failed, to etcd too, was never marked down

**Found by** a model with a firewall rule.

**Showed** Its logs took no writes for the whole 40 s. `status` showed all nodes up, and blamed a healthy one.

**Cause** Such a node had to mark itself down, which needs etcd. It also began to look only after 3 s of silence.

**Fix** It looks as soon as its pings are a quarter of a second overdue, and tells its watchers in its answers. They mark it down.

**Test** `CannotCallOut.ANodeThatCannotCallEtcdEitherLosesItsLogsWithinThreeSeconds`. It failed before.
