# A grant that was called off blocked a later cold start

**Found by** a model that tested automatic failover on real processes, in two runs of two.

**Showed** A cut of about 6 s got the heir a grant, and the failover was called off. A new pact was armed. Later DR was down, and all the primary's nodes restarted. The primary then refused every command, although the witness was in reach and had never restarted. `status` advised mending the way to either. Nothing was lost.

**Cause** `PactLedger::CheckStart` clears no node if the witness has granted any pact of the reign, and `granted` is never dropped. So the heir must answer too, for the rest of the reign. By reading, a `promote` that is called off after its grant does the same.
[That rule was chosen](primary-that-was-put-back-forgets-its-pact.md) because a site that is put back uses its versions again, so the order of two pacts says nothing. The manual did not name that cost.

**Fix** The heir [gives the grant back](refused-failover-stops-both-sites.md), and `CheckStart` then finds none. The witness goes back to the highest grant of any other heir or reign, so an earlier primary stays fenced.

**Test** `Failover.AGrantThatWasCalledOffBlocksNoLaterColdStart` was the expected failure. `cold_start.pml` has `RETURN_UNSIGNED` and `RETURN_LATE`.
