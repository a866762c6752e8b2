# A filtered peer stores names of other keys

**Found by** a model testing seeds with a filter.

**Showed** as names of keys and fields outside the filter in the peer's directory.

**Cause** A piece named the next row's whole key before the filter was applied.

**Fix** A piece ends just after the last row that it holds. The source keeps its own place among the dropped rows.

**Test** `FilteredSeed.NamesNoOtherKey`.

**Wrong guesses** None.

**Cost** After an interruption, the source scans a run of dropped rows again.
