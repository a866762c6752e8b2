# `log read --follow` goes on across a fork

**Found by** a model reading how it treats withheld entries.

**Showed** It followed an old primary through a `rejoin`. It had printed a write that was dropped, and went on without the new primary's first three writes, or any error.

**Cause** It asked only for the next position, which a log that has gone back fills with other entries.

**Fix** Each request names the term of the entry before it, and is refused if the log no longer has that entry.
`HARBOR.LOG` had the same hole, so a connection remembers the last entry that it was given of each log. Across connections only the client can tell.

**Test** `test_a_follower_of_a_log_that_goes_back_fails_rather_than_skip` and `test_a_connection_does_not_page_on_from_an_entry_that_was_dropped`. Both failed before.

**Wrong guesses** That withheld entries were skipped or repeated. It stops before them, and asks for the same position again. A heartbeat is not withheld, since it changes no key; if one vanishes, this check notices.

**Cost** One field in the request, and one in its reply.
