# Too long a `settle-outage` expired keys early, for good

**Found by** a model that listed the manual's caveats.

**Showed** After ten minutes off, `--outage 10h --yes` was accepted, and a lease of an hour was gone. `--yes` alone took the site's date even if the peer's clocks denied it.

**Cause** One witness was enough, though another contradicted it.

**Fix** A length that is over 5 s longer than the dates show is refused, unless `--force` is given. Within those 5 s each log takes the shorter of the two. The dates are refused if another site's clocks differ.

**Test** `test_a_length_that_the_dates_deny_needs_force` and `Gap.MayBeAsLongAsThePeersClocksSayAndIsNotSettledAgainstThem`.

**Cost** An operator whose clocks fell behind must add `--force`.

**Left** If the operator and all clocks say the same wrong thing, Harbor sees just what it would see if they were right. It could then be safe only by never settling an outage. A settled length could be made correctable, since compaction ignores it, but that would bring back locks that clients had seen expire.
