# `harbor scrub` passed over the copy of a holder that stood by

**Found by** the simulator, in seed 631.

**Showed** A bit had flipped in the fourth copy of a quiet `3x` extent. No scrub found it, though a later commit could have counted on that copy.

**Cause** The extra holder is sent nothing while the others are quick, and a holder that lags was left out of the check.

**Fix** A scrub first sends it the blocks that were held back, and waits a moment for them.

**Test** `StandingBy.AScrubFindsRotInTheExtraCopy`, which failed before.

**Wrong guesses** None.

**Cost** None. Under steady writes the holder may lag again at once; its copy is then dropped or checked once the extent is sealed.
