# A filtered copy was said to lose nothing

**Found by** a model testing the operator's tools.

**Showed** With a peer that keeps one prefix, the primary said "Would lose nothing". `verify` found the logs the same, and did not say which keys it had left out.

**Cause** The loss was counted only in entries above the watermark, and `verify` took the narrower filter silently.

**Fix** `status`, its JSON and the dashboard say that a peer holds only some keys, also between widening its filter and the new seed. `verify` names the prefixes.

**Test** `test_a_filtered_copy_is_never_said_to_hold_everything`.

**Wrong guesses** None.

**Cost** None.
