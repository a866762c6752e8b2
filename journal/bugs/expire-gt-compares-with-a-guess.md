# `EXPIRE` with `GT` shortened a key's life after a boot with clocks ahead

**Found by** a model that attacked the fixes of time.

**Showed** A lease had 600 s left, and its site booted 585 s ahead. `EXPIRE lease 15 GT` answered 1, and the lease was gone 15 s later.

**Cause** `GT` and `LT` compared with the end that the date suggested, and stored the result.

**Fix** They answer only if the earliest and the latest end give the same result. Otherwise they give the outage's error.

**Test** `test_no_deadline_is_compared_with_a_guess`.

**Cost** Those errors come under right clocks too, until the outage is settled.
