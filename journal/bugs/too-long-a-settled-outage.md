# Too long a `settle-outage` expired keys early, for good

**Found by** a model that listed the manual's caveats.

**Showed** After ten minutes off, `--outage 10h --yes` was accepted, and a lease of an hour was gone. `--yes` alone took the site's date even if the peer's clocks denied it.

**Cause** One witness was enough, though another contradicted it.

**Fix** A length that is longer than the dates show is refused, unless `--force` is given. The dates are refused if another site's clocks differ.

**Test** `test_a_length_that_the_dates_deny_needs_force` and `Gap.MayBeAsLongAsThePeersClocksSayAndIsNotSettledAgainstThem`.

**Wrong guess** At first a length within 5 s of the dates was cut to them. An attacking model showed that the command then reported a length that it had not counted. It also corrected the clocks just before a power cut, so that only one log knew, and the others took the dates. Now one log's refusal holds for all. `test_dates_that_went_back_for_one_log_settle_none` covers both. A correction that no log has heard of still passes.

**Cost** An operator whose clocks fell behind must add `--force`.

**Left** If the operator and all clocks say the same wrong thing, Harbor sees just what it would see if they were right. It could then be safe only by never settling an outage. A settled length could be made correctable, since compaction ignores it, but that would bring back locks that clients had seen expire.

**Ended in 0.5.0,** which [never settles an outage](../nobody-settles-an-outage.md). `Bound.*` and `ExpiryStories.WithAnOperatorWho*` give any length, and no key expires early.
