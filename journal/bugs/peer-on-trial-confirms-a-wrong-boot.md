# A peer that had just booted confirmed a wrong date

**Found by** a model testing clocks.

**Showed** Both sites booted two hours ahead, and were corrected within seconds. When the link came up, keys with an hour to live were gone.

**Cause** Any peer's answer ended the doubt.

**Fix** A peer says whether its own clocks are on trial, and then ends none.

**Test** `BootWithClocksAhead.IsNotConfirmedByAPeerThatHasBootedLikewise`.

**Wrong guesses** At first a promotion dropped the doubt that it could now inherit, and so the outage. `test_a_released_builds_data_opens_whole` caught that,
and `BootWithRightClocks.OfBothSitesCountsTheOutageThoughAPromotionComesInTheDoubt` now covers it.

**Cost** If both sites boot together, keys that may have expired in the outage give an error for two minutes, as with no peer.
