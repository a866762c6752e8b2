# A dated deadline misses the site's date by up to 100 ms (open)

**Found by** a model checking a record of requests.

**Showed** After all clocks were set back 90 ms, keys set with `PXAT` expired 88 ms before `TIME` reached their date. Switchovers make them late by as much.

**Cause** A log keeps its old distance from the date while that is within 100 ms, and translates clients' dates by it.

**Tried** Nothing yet.

**Test** `OpenBug.ADatedDeadlineIsEarlyAfterASmallStepOfTheClocks` is an expected failure.
