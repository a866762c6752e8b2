# An export or a restored backup got the length of an outage wrong

**Found by** a model testing the operator's tools on real processes.

**Showed** After a boot, `export` wrote a key that was in doubt with a date that had passed, so Redis dropped it. A backup that was restored to a time between a boot and its `settle-outage` forgot the settling, and could revive expired keys.

**Cause** Both took the outages as the moment's own term had them.

**Fix** A primary's export refuses such a key. A standby's does not, since nobody can settle an outage there. A restore gives its terms the lengths that the chain's last term has.

**Test** `test_no_copy_guesses_the_length_of_an_outage`.

**Cost** A time before the settling cannot be exported while it has such a key.
