# Repeated batches burst past a peer's rate limit

**Found by** a model, when a change of timing elsewhere failed `RateLimit.CountsEveryCopyOfABatch`.

**Showed** With silent landers, 20 s carried up to 27 s of the limit. The test failed on 18 of 40 seeds.

**Cause** A repeat was sent at once, and charged to the next batch. So a whole window could cross three times before anything slowed down.

**Fix** Each repeat waits for its own turn. Batches for the sink keep their order meanwhile.

**Test** The same, which now passes on 100 of 100 seeds.

**Cost** Under a limit, a repeat may wait behind other logs' batches.
