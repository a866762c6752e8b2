# After a small seed, `math.random` began with its lowest value

**Found by** a model testing commands.

**Showed** A script that puts an id in one of 100 buckets gave bucket 1 to every id up to 400.

**Cause** The first output of `minstd_rand` is a small multiple of its seed, and its high bits were used.

**Fix** The generator is Boost's `rand48`, scaled as Redis scales it, so a seed gives Redis's numbers.

**Test** `Sandbox.ASeedGivesTheNumbersOfRedis`.

**Cost** A seed gives other numbers than in 0.4.0.
