# A standby trimmed past a slow boot that another log lacked

**Found by** a model fixing the consistent promotion, in a simulation.

**Showed** The primary booted 25 s behind. One log shipped past the boot and was trimmed, while another still ended before it. `promote --consistent`
was refused with `log 0 is trimmed past that time`. Nothing was lost.

**Cause** The time through which all logs are complete was the least of their last steady times, whatever their bases. After such a boot, the log that is
ahead has the least.

**Fix** While any log keeps a boot or a change of reign, the publisher runs the promotion's own search, `FindCommonStretch`. It publishes each log's
positions in that stretch with the time. A log trims past such a break only by those. If the search finds the moment lost already, trimming goes on.

**Test** `OneMoment.BeforeASlowBootThatALogLacksIsNotTrimmedAway` and the three after it, which failed before.

**Wrong guesses** Publishing no time while bases differ would stop all trimming until the last log had caught up with the boot.
Publishing the reign and the base would not tell two boots to the same date apart.

**Cost** Until the break is trimmed, each round asks every log for its terms and a few entries, and the record in etcd has two positions for each log.
