# Streams that were opening hid a log's problem

**Found by** the tests, once primaries had streams.

**Showed** `status` gave "opening" as the reason for three takeovers, one of which had met a damaged record.

**Cause** It shows the commonest reason.

**Fix** Logs that have a problem get a line of their own.

**Test** `test_damage_on_every_member_is_named_and_recover_mends_it`, which failed so once. Polling showed it in one start of four.
