# A grant that was called off blocks a later cold start (open)

**Found by** a model that tested automatic failover on real processes, in two runs of two.

**Showed** A cut of about 6 s got the heir a grant, and the failover was called off. A new pact was armed. Later DR was down, and all the primary's nodes restarted. The primary then refused every command, although the witness was in reach and had never restarted. `status` advised mending the way to either. Nothing was lost.

**Cause** `PactLedger::CheckStart` clears no node if the witness has granted any pact of the reign, and `granted` is never dropped. So the heir must answer too, for the rest of the reign. By reading, a `promote` that is called off after its grant does the same.
[That rule was chosen](primary-that-was-put-back-forgets-its-pact.md) because a site that is put back uses its versions again, so the order of two pacts says nothing. The manual did not name that cost.

**Fix, not built** The heir gives the grant back when it calls the promotion off, as for [a failover that is refused](refused-failover-stops-both-sites.md). `CheckStart` then finds none.
A smaller fix is to ignore a grant once a cleared primary has armed another pact with that heir, which shows that it was a standby after the grant. The witness would have to go by the order in which it saw the two, not by their numbers, and rule out a call that was delayed.
Either must keep the invariant in `start_check.h`, so `cold_start.pml` comes first. There was no time for it.

**Test** `OpenBug.AGrantThatWasCalledOffBlocksALaterColdStart` is expected to fail. It also shows that either remedy works: starting the heir, or `witness remove --force`. `Failover.APrimaryThatSawNoneStartsColdWithoutItsHeir` is its control.
