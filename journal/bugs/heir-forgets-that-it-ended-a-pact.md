# An heir that was put back forgot that it had ended a pact

**Found by** a model, by reading, as the rest of [an earlier bug](heir-that-was-put-back-promotes-itself.md).

**Showed** The witness was cut off, so the heir alone released the primary. The heir was put back to a snapshot, and reached the witness, which granted the old pact. `promote` said that the primary was fenced.
It was thought to need an operator, since arrears stop an automatic failover. That was wrong. An heir that had caught up again promoted itself, and the simulator saw both sites accept writes.

**Cause** The heir's promise was only on its disks, and "no end in my settings" was taken for "no end".

**Invariant** An heir uses a pact only if some node of it has run at every moment since before that pact was made.

**Fix** The witness already works so: a pact names its process. Now it also names a random *run* of the heir, which the heir's nodes keep only in memory and pass on to each other. `heir_runs.h` has the rules.
An heir that has forgotten the run ends the pact at the witness, if that hears the primary, and the primary makes another. `recover` forgets runs too, since it may miss the one log that had bound an end.

| Option | Why not |
| --- | --- |
| Refuse every promotion with arrears. | They end when the heir has caught up, which says nothing of pacts. |
| The heir is sure again once the primary asks it to renew that pact. | The heir's agreement may still be on its way to the primary's etcd, and a node with a stale view asks too. `SURE_BY_RENEWAL` in `witness.pml`. |
| Only the witness may end a pact. | A primary that lost its witness on Monday would stop when it lost DR on Friday. |
| The primary names the run when it arms the pact, so that no stored field is needed. | By reasoning, a pact can be ended and forgotten before another node arms it. |
| The witness drops a pact whose heir has been silent. | By reasoning, every end at the heir would have to wait out that timer. |

**Cost** After all the heir's nodes have restarted at once, or after its `recover`, `promote` needs `--unfenced` until the next pact. An outage of 10 s ended the pact already. Restarting nodes one by one keeps it.
Each node of a standby with a witness makes one small call a second to the node in charge. That was not measured at 400 nodes.

## What no server can do

| Claim | Harmful run | Harmless run | What follows |
| --- | --- | --- | --- |
| The cost cannot be avoided. | The witness is cut off. The heir releases the primary, and is put back to before that. It then reaches only the witness. | The witness is cut off. At the time of that snapshot the primary dies, and the heir loses power for as long. | The heir's disks and all that the witness has heard are the same. The first run must be allowed, or losing the witness would bind the primary to DR for good. So both need the flag. |

**Left** A snapshot of the heir's memory has the runs too, so the guarantee is for snapshots of disks, as it is for the primary. That is not shown to be impossible: the last option above might notice it.
[One node that was cut off, and ran on,](cut-off-node-vouches-for-an-ended-pact.md) defeated this fix, and needed a fifth rule.

**Tests** `Failover.AnHeirThatWasPutBackUsesNoPactThatItEndedWithoutTheWitness` and `…AndHasCaughtUpUsesNoSuchPactEither` failed before. `…WhoseNodesRestartOneByOneKeepsItsPact` guards the cost.
The new rule now refuses first in the older tests of arrears, so `…AndHasANewPactStillNeedsWhatItConfirmed` checks those by themselves.
`witness.pml` holds with `FORGETS` and two pacts in 5,470,578 states, and `TRUSTS_DISKS` breaks it. CI runs it with one pact.
