# A primary that was put back forgot its pact

**Found by** a model that [tested the fence](../testing-the-fence-0.5.0.md). The model that fixed it found two more ways, by reasoning, and the simulator then showed both.

**Showed** In each of these, a whole primary was put back to a snapshot, and accepted commands after a fenced promotion.

1. The snapshot had no pact, and the promotion came before it was restored. On real processes that gave 848 writes.
2. The same, but the promotion came afterwards. The witness granted the pact that the primary had forgotten.
3. The snapshot had an earlier pact. The primary ended that one at its heir, and the later one was granted.

**Cause** "No pact in my settings" was taken for "no pact exists". After a cold start the settings may be of any age.

**Invariant** A node serves without a lease only if no pact can crown the heir, or has.

**Fix** A node starts in doubt, and needs a lease even with no pact. `start_check.h` has the four rules by which it is cleared. Nothing new is stored: being cleared is in memory, so a snapshot of disks cannot have it.

| Option | Why not |
| --- | --- |
| Any answer from the witness or the heir frees the primary. | It misses the second and third ways. A witness that has restarted knows of no grant. |
| The heir alone clears it. | The heir does not know the pacts' numbers, so it cannot refuse a forgotten one (`HEIR_ALONE`). It gives leases instead. |
| Each pact records a count of the heir's ends, and an end raises it. | Sound by our reasoning, and the heir alone could then clear. It replaces the marks at both sites, which automatic failover was being built on that day. |
| The settings record the witness's process. | Each restart of the witness would have every log commit. The primary tells the new process instead. |
| The witness compares a grant's number with the snapshot's version. | A site that is put back uses its versions again, so the order says nothing. Any grant in the reign now means that the heir must answer too. |

A `promote` may hold a grant from an earlier process of the witness, and be suspended (`NO_CALL_OFF`). So the heir's answer is the call that already ends an abandoned switchover, which stops every command that has begun.

**Cost** After a cold start with no pact, the first commands wait for one round trip to the witness. A primary that then reaches neither site stops, where it used to serve. So does one whose heir is gone and whose witness restarted with it. While the witness stays away, it cannot end a pact.

**Tests** `cold_start.pml` has 235,186 states and eight weakenings that must fail. Of `ColdStart.*`, the three that put a primary back failed before, and so did the two that expect a lease to be needed. The random stories put no site back, and no real processes were.

**What no server could notice** A snapshot from before the witness was recorded is of a site that must serve alone. One of the nodes' memory is of a site that never stopped.
A snapshot that records an earlier witness or heir is cleared by those, which were not told that they had been replaced. They could be, if they were in reach then. That was not built, and the guarantee excludes it.
