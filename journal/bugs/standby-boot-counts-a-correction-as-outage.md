# A standby's boot counted the correction of its clocks as an outage

**Found by** a model testing clocks.

**Showed** Both sites' dates had stepped back two hours. DR booted with right clocks, and its promotion expired keys with an hour to live.

**Cause** What a log's time was ahead of the date was left out of the gap only for the cluster's own terms.

**Fix** It is left out for an inherited term too.

**Test** `BootOfAStandby.DoesNotCountTheCorrectionOfBothSitesDatesAsAnOutage`.

**Wrong guesses** None.

**Cost** If the clocks are still behind, keys are late by at most the outage.
