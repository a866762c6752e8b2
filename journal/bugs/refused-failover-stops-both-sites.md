# A failover that is refused after its grant stops both sites (open)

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

**Fix, not built** An heir that calls a promotion off stores that pact in `ended_pact`, in the same commit. It then tells the witness, until that has heard. The witness marks the pact as ended and drops the grant, so it may renew or end it again.
The invariant would be that the witness drops a grant only once no command can crown the heir with it. That changes roles, so `witness.pml` and `cold_start.pml` come first, with a suspended `promote` and an heir that is put back. There was no time for them. It should also mend [the cold start](old-grant-blocks-a-cold-start.md).

Checking the limit again just before the claim, with a margin, would only narrow the window. The heir can be slow after any check, and other checks follow the grant too.

**Test** `OpenBug.AFailoverThatIsRefusedAfterItsGrantStopsBothSites` is expected to fail. It also shows that either remedy works: mending the link, or `promote` on the heir with no flag. `Failover.LeavesOneSiteServingIfTheHeirIsWellWithinTheLimitOrPastIt` is its control.
