# A cutover missed changes that the source did not report

**Found by** a model that tested 0.4.0.

**Showed** Three ways to "is the same here" over a difference: a key outside the user's patterns on Redis 8.10 or later, `SWAPDB` followed by `CONFIG RESETSTAT`, and a string made by a `BITFIELD` that overflowed.

**Cause** After its one comparison, the import relied on `CLIENT TRACKING` alone.

**Fix** The closed source must have just as many keys as the notes, counted apart for those with a deadline. A count misses a changed value, so each known gap is also shut.
A user who would not hear of all keys is refused. Statistics that fall start a new scan. Any `BITFIELD` since the last comparison causes another before the pause, and one within it. If that cannot fit, the cutover is refused.

**Test** `test_a_count_shows_a_key_whose_report_is_lost`, `test_strings_that_changed_unreported_are_carried`, `test_a_swap_is_seen_though_the_statistics_are_reset`, `test_a_user_who_would_not_hear_of_all_keys_cannot_follow`.

**Cost** A source that uses `BITFIELD` is compared again, and a large one must stop using it or allow a longer pause. Harbor lacks that command anyway. A reset of statistics costs a scan.
