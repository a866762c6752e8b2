# A failover that was refused after its grant stopped both sites

**Found by** a model that tested automatic failover on real processes, in two runs of two.

**Showed** With `--max-loss 15s`, the link between the sites was cut. After 7.2 s the primary lost the witness too, for 9 s. Neither site took a write in the 40 s after the witness was back. Nothing was lost. The guarantees say that a primary goes on when either is back.

In the simulator, with one seed and steps of 250 ms, the gap between the two cuts decides.

| Gap | Who serves |
| --- | --- |
| 5 to 6.5 s | The heir |
| 6.75 to 8.5 s | Nobody |
| 8.75 to 9.75 s | The primary |

By reading, every limit has such a window, if the heir lags by about that much.

**Cause** `promote.cc` calls `RequireWithinPolicy`, spends 1.5 s or more looking for the primary, takes the grant in `FenceGuard::Close`, and calls it again. An heir that fails only the second check becomes a standby again. But nothing gives a grant back, and `PactLedger::Renew` never renews a granted pact. So only the heir can give the primary a lease, and that is cut off.

**Invariant** The witness drops a grant only once no command has crowned the heir with it, or can.

**Fix** The witness counts claims. An heir that has been a standby for 4 s beside one count signs its record of changes, which stops every command that has begun, and sends that count back. The witness drops the grant unless another claim has come.
That also covers a `promote` that dies between its grant and its closing, and [the cold start](old-grant-blocks-a-cold-start.md).

**Rejected** The first idea was for the heir to store that the pact has ended. But then a log must bind that, which an heir that called off for want of nodes cannot. And if the primary is really dead, the operator would need `--unfenced`, where the pact is still good. A signature needs only etcd, and keeps the pact.
Checking the limit again just before the claim would only narrow the window.

**Tests** `Failover.ThatIsRefusedAfterItsGrantLeavesThePrimaryServing` was the expected failure, and now tries the whole window. `KilledPromote.ThatHadOnlyItsGrantGivesThatBackAndCannotUseIt` is new. `witness.pml` has `RETURN_UNSIGNED`, `RETURN_CROWNED` and `RETURN_LATE`.

**What remains** An heir that cannot reach the witness cannot give its grant back, and the witness cannot tell that from a promotion.
