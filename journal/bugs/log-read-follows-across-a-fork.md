# `log read --follow` goes on across a fork

**Found by** a model reading how it treats withheld entries.

**Showed** It followed an old primary through a `rejoin`. It had printed a write that was dropped, and went on without the new primary's first three writes, or any error.

**Cause** It asked only for the next position, which a log that has gone back fills with other entries.

**Fix** Each request names the term of the entry before it, and is refused if the log no longer has that entry.

**Test** `test_a_follower_of_a_log_that_goes_back_fails_rather_than_skip`, which failed before.

**Wrong guesses** That withheld entries were skipped or repeated. It stops before them, and asks for the same position again. A heartbeat is not withheld, since it changes no key; if one vanishes, this check notices.

**Cost** One field in the request, and one in its reply.
