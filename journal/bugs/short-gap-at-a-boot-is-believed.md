# A boot a few seconds ahead expired keys early

**Found by** a model reading the clocks' code, and then shown in the simulator.

**Showed** A site with no peer booted at once, with clocks 3 s ahead. A key read as missing 2 s before its time.

**Cause** Gaps of up to 5 s were believed, to leave room for the takeover after a boot.

**Fix** Only the part of the gap before the boot is judged, and it is doubted if it is over a second, within which clocks count as agreeing.

**Test** `BootWithClocksAhead.ByAFewSecondsExpiresNothingOnTheirWord`, which failed before.

**Wrong guesses** None.

**Cost** After so short an outage too, with no peer in reach, a key that is due within the gap gives an error for that long.
