# `verify` names keys that only one of two filters keeps

**Found by** a model testing the operator's tools, by reading.

**Showed** In a simulation, two sound standbys whose filters overlapped were said to differ.

**Cause** It compared the keys of the narrower filter, and took the first if neither covered the other.

**Fix** It compares the keys that both keep, and is refused if there can be none.

**Test** `Verify.ComparesOnlyTheKeysThatBothFiltersKeep`.

**Wrong guesses** None.

**Cost** None.
