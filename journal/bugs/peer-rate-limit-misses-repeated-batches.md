# A peer's rate limit misses repeated batches

**Found by** a model testing the mirror on a thin link.

**Showed** as 250 KiB/s on a link that was limited to 100.

**Cause** A batch was charged once, though a late one goes to a second lander and to the sink. A large one always seemed late.

**Fix** Every copy is charged. Under a limit, a batch is given the time that the bytes in flight take at that rate, up to a second, before it counts as late.

**Test** `RateLimit.CountsEveryCopyOfABatch`.

**Wrong guesses** None.

**Cost** Under a limit, a silent lander can cost up to a second more.
