# One slow sync at the witness made `promote` ask for `--unfenced`

**Found by** the full CI, on a machine with a load of about 200.

**Showed** `promote` said that the witness did not answer, and advised `--unfenced`. The witness's log showed that it had granted the pact, and had then done nothing for 1.3 s. Its disk was saturated, so that was probably its sync.
Nothing was lost, but an operator who took the advice would have given up the fence for no reason.

**Cause** The claim was one call of 2 s, so a fixed timeout decided the outcome.

**Fix** The witness has just answered a question when the claim is made, so an operator's `promote` repeats the claim for 20 s. A repeated claim gets the same grant. An automatic failover still asks once, since it begins again by itself.

**Test** `Fence.AWitnessThatIsSlowToStoreItsGrantIsAskedAgain` holds the answers for 7 s, and failed before. The model has no timeouts, so it is unchanged. No tester has tried this.
