# After many changes of role, a switchover invents an outage (open)

**Found by** a model checking a record of requests.

**Showed** After 12 to 24 switchovers among three sites, a log had an outage that no peer measured. `SET` with `EXAT` was refused.

**Cause** By reading: a full `Leads` drops the greatest lead as the oldest. Peers tell old spells again, a little lower each time, until the present spell is the one that is dropped.

**Tried** Nothing yet.

**Test** `OpenBug.ManySwitchoversInventAnOutage` is an expected failure.
