# The last log that is given up still blocks the promotion

**Found by** a model reading the fix for half-seeded logs.

**Showed** `accept-loss --empty --log N` said that the log no longer held up a promotion, and `promote` asked for the same command again. That happened if every log was half seeded, or a killed reseed had emptied the log.

**Cause** A promotion kept one log in, to learn the reign and the source from. And while a cluster was going back it believed no note that a log was given up, since the note might be from before.

**Fix** Logs that are left out still tell the reign and the source. A note says whether the whole log was given up since the cluster was deposed, and then it counts. `--consistent` says to do without it.

**Test** `test_a_standby_is_promoted_though_every_log_is_half_seeded` and `Promote.PassesALogThatAKilledReseedEmptiedOnlyOnceThatIsGivenUp`. Both fail without the fix.

**Wrong guesses** That only a standby of one log was affected.

**Cost** None.
