# A promoted log returned to its source's lead, and expired keys early

**Found by** a model running `ExpiryStories`, the random simulation of clocks.

**Showed** A standby whose date had stepped back was promoted with an inherited doubt. Keys of its first batch expired early by the step.

**Cause** The promotion's term happened to have the wanted lead, so nothing replaced what the source had told. After one entry, that counted again.

**Fix** A promoted log starts a term of its own times whenever what it was told differs from them.

**Test** `ExpiryStories.APromotedLogForgetsItsSourcesLead`.

**Wrong guesses** None.

**Cost** One more edit of the directory at such a promotion.
