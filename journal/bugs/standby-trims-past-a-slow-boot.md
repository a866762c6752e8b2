# A standby trims past a slow boot that another log lacks (open)

**Found by** a model fixing the consistent promotion, in a simulation.

**Showed** The primary booted 25 s behind. One log shipped past the boot and was trimmed, while another still ended before it. `promote --consistent`
was refused with `log 0 is trimmed past that time`. Nothing is lost.

**Cause** The time through which all logs are complete is the least of their last steady times, whatever their bases. After such a boot, the log that is
ahead has the least.

**Fix** None yet. The trimmer compares that time with the time of the boot, which tells nothing where the times before and after it overlap.
`LogStatus` and `harbor/view/complete` must carry the reign and the base too.

**Test** `OpenBug.AStandbyTrimsPastASlowBootThatAnotherLogLacks`.

**Wrong guesses** Publishing no time while bases differ would stop all trimming until the last log had caught up with the boot.

**Cost** None.
