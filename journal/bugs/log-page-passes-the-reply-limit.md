# One entry of HARBOR.LOG passes the limit on replies (open)

**Found by** a model testing the clients.

**Showed** An entry of 3 million effects gave a reply of 105 MiB, against a limit of 64, and took the node from 300 to 960 MiB.

**Cause** A page holds at least one whole entry, and an effect takes several times more bytes in a reply than in the log.

**Fix** Only in part: the effects are no longer gathered first, and the same run peaked at 509 MiB. An error would make that entry unreadable, and an
entry in parts needs a new form of reply.

**Test** `test_a_page_of_the_log_keeps_to_the_limit_on_replies`, expected to fail.

**Wrong guesses** None.

**Cost** None.
