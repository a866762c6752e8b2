# An import dropped deadlines of members, and gave released messages an owner

**Found by** a model that tested 0.4.0 with Redis 8.8 and 8.12.

**Showed** A set's expiring member stayed in Harbor for ever. A message released with `XNACK` arrived as just delivered to a consumer named `""`. Both imports said "is the same here".

**Cause** Only hashes were asked for deadlines of elements, and `XPENDING`'s empty owner and idle time of -1 were taken literally.

**Fix** Both keys are named as not importable. So is a stream that remembers ids of idempotent producers, which Redis 8.12's `XINFO` also shows.

**Test** `test_a_set_whose_member_has_a_deadline_is_named` and `test_a_stream_with_a_released_message_is_named` use a relay that answers as those versions do. The first cases were also run against Redis 8.12.2.

**Cost** One more command for each page of a set, where the source has such deadlines.
