# A standby kept its stored lead through a boot that corrected its clocks

**Found by** a model testing the stored lead.

**Showed** DR's clocks were two hours wrong, the primary was lost, and DR booted with right ones. If they had been ahead, a promotion served keys that had
expired in the outage. If behind, `status` called DR two hours stale, a relay passed that on, and a promotion there or after a restart expired confirmed keys.

**Cause** [The stored lead](standbys-date-expires-keys-at-a-promotion.md) is over steady time, which a boot founds anew. Only a primary allowed for that,
only for a lead that was too large, and only until its processes restarted and forgot the boot.

**Fix** Every use of the stored lead goes through one rule. After a boot, a lead that puts the last entry in the future is void, and the date counts. One
that no entry has followed yields to the date if that is earlier. A node's `clock` file keeps the time of the boot.

**Test** `Jump.OfTheStandbyThatABootCorrectsLeavesItsStalenessRight`, `OfTheStandbyThatABootCorrectsExpiresTheRightKeysAtAPromotion` and
`OfARelayThatABootCorrectsIsNotPassedOn`.

**Wrong guesses** Simulations that looked only for lost keys passed without the fix: [dropping a spent lead](paused-nodes-bring-back-the-old-time.md) had
since come to hide the loss. The staleness still showed the cause.

**Cost** A field at the end of the `clock` file. If the clocks were ahead by less than the time from the last entry until the log's owner opened it, nothing
shows that they were corrected, and keys are late by that error. A standby that boots with its clocks still behind reports its staleness as unknown, or too
small by the error, until it hears a source.
