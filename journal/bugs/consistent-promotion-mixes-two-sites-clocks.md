# `promote --consistent` compared times of different clocks

**Found by** a model testing seeds and exports.

**Showed** One log had reached a later reign, or entries from after a boot with slow clocks, and another had not. They were cut 8 s or 26 s apart.

**Cause** Every log's time was turned into steady time by its last term.

**Fix** The moment lies in the earliest reign in which a log ends, and before any step back of steady time that another log has yet to reach. The chosen
positions are recorded for a rerun.

**Test** `OneMoment.LiesInTheEarliestReignThatALogEndsIn` and `OneMoment.LiesBeforeABootThatOnlyOneLogHasPassed`.

**Wrong guesses** Refusing whenever the logs' leads differ would refuse for ever after one such boot.

**Cost** If a log is trimmed past that moment, the verb is refused. A step of under a second is not noticed.
