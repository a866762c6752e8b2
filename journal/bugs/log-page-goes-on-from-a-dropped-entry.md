# `HARBOR.LOG` went on from a dropped entry in the middle of a page

**Found by** a model testing the operator's verbs.

**Showed** After a `rejoin`, a connection that went on from the middle of its last page, or had looked up an older entry meanwhile, skipped confirmed writes with no error.

**Cause** A connection remembered only the last entry of its last page.

**Fix** It remembers the term of each range that it was given, for up to 16 separate ranges of a log.

**Test** `test_a_connection_does_not_page_on_from_an_entry_that_was_dropped`, and `ListedTerms.AReadReplacesOnlyItsOwnPositions`.

**Wrong guesses** None.

**Cost** None.
