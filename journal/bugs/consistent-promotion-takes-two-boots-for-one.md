# `promote --consistent` took two boots for one

**Found by** a model testing the clocks.

**Showed** The primary booted a minute behind, and then a further 15 s behind. Only one log had shipped past the second boot. DR held 392 debits and
352 credits, and the verb left 392 and 174.

**Cause** Boots were inferred from leads, and two counted as one if they went back over the same times.

**Fix** Each log goes back to the latest base that all have. Leads still show the boots that bases do not: those of earlier releases, and those to the
same time as the last. If a log has passed fewer of them than another, and times do not tell which, the verb is refused.
A reign's first term no longer inherits the other site's base, whose revision is of another etcd.

**Test** `OneMoment.LiesBetweenTwoBootsWithSlowClocks`, `OneMoment.LiesBetweenTwoBootsToTheSameDate`, `OneMoment.LiesBeforeARightBootBetweenTwoToTheSameDate`,
`OneMoment.IsRefusedOnlyWhileALogLacksAThirdBootToTheSameDate` and `OneMoment.FirstTermOfAReignInheritsNoBoot`.

**Wrong guesses** Bases alone would do. Machines without a battery boot to the same time again and again.

**Cost** If any log lacks a boot, the cut is no later than each log's last entry before that boot.
