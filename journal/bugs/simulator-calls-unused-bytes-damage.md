# The simulator called a bad sector in unused bytes damage

**Found by** a model running 20,000 seeds: 118121 failed, on cf64b7e.

**Showed** "No progress", with a copy that had a bad sector for two minutes, through many scrubs.

**Cause** An error of the simulator. A takeover seals an extent before its last stripe, which stays at the end of each copy. The sector was in there. Reads, scrubs and rebuilds stop at the extent's length, but the final check read each file whole.

**Fix** That check reads a sealed extent of a log through its length. It still reads open extents, directories and tables whole.

**Test** `Scrub.ABadSectorPastTheEndOfAnExtentIsNoDamage`, which failed before in the same way.

**Wrong guesses** None.

**Cost** None.
