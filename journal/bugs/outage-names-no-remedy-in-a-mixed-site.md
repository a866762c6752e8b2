# `harbor outage` did not name its remedy in a mixed site

**Found by** a model that followed a rolling upgrade from the real 0.4.1.

**Showed** `log 0: this node does not serve log.bound_gaps`. The manual promises an error that names `harbor upgrade finalize`.

**Cause** Only the log's owner checked the level, and one of 0.4.1 does not know the request.

**Fix** The command checks the level first.

**Test** `test_status_says_why_a_peer_at_a_lower_level_gets_nothing` asks a site of 0.4.1.
