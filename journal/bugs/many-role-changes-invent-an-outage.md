# After many changes of role, a switchover invented an outage

**Found by** a model checking a record of requests.

**Showed** After 12 to 24 switchovers among three sites, a log had an outage that no peer measured. `SET` with `EXAT` was refused.

**Cause** A full `Leads` dropped the greatest lead as the oldest. Peers tell old spells again, a little lower each time, until the present spell was the one that was dropped.

**Fix** The log says which spells it needs: the present one, its source's, those before its open gaps, and then its latest others. Those go last.

**Test** `Gap.DoesNotOpenAtAnyOfManySwitchovers`, which failed before, `Leads.KeepWhatTheLogNeedsHoweverLowTheOthersAre`, and `TimeModel.*`.

**Cost** None.
