# An heir that was put back promoted itself without confirmed writes

**Found by** a model that tested automatic failover on real processes. The heir lacked 20 confirmed writes.

**Cause** The heir's disks and etcd went back to a snapshot that was younger than `--max-loss`, and the primary was lost before it could say so. The logs knew that they had [arrears](../doubts.md#arrears), since all their holders had restarted. Nothing asked them.

**Invariant** No node crowns a site while one of its logs may lack an entry that it has confirmed.

| Option | Verdict |
| --- | --- |
| The witness remembers the ends that the heir has shown it. | It misses all that was confirmed since the last showing: `ONLY_SHOWN` in `witness.pml`. To show each end first would put the witness into every confirmed write. |
| No run without an operator passes a log with arrears. | Chosen. It stores nothing new, and needs nothing of the witness. |

**What cannot be known** Take a run in which the heir confirms a write, is put back to just before that, and the primary dies. Take another in which the primary dies just before shipping that write, and the heir loses power. The heir's disks are the same in both, and so is all that the witness has heard, unless each receipt waits for it.
So a rule either promotes in both or in neither. We chose neither: a power cut at DR, with a disaster before DR has heard the primary again, needs an operator. That one's `promote` is not refused for arrears, as the guarantees say.

**Two more holes of the kind**

- Closing a standby ended its arrears, and a log that opened closed noted none. So a snapshot from the middle of a failover that was called off was finished at once. Arrears now last while the role is `promoting` (`CLOSED_FORGETS`).
- The heir could forget that it had ended a pact, which the witness would still grant if the primary could not reach that. The heir now tells the witness too. That left the case in which neither site reaches the witness, which [has its own fix](heir-forgets-that-it-ended-a-pact.md).

**Tests** `Failover.AnHeirThatWasPutBack*`, and `AnHeirThatLostPowerIsReadyAgainOnceItHasHeardThePrimary` for the price.
