# A DEL of a million missing keys takes a node past its memory (open)

**Found by** the CI, after writes that change nothing began to leave [notes](../notes-in-entries.md).

**Showed** 32 such commands at once took a node of 256 MiB to 263 MiB. Earlier builds stayed within it.

**Cause** Each missing key leaves a note, so each command makes an entry of 30 MB. [Large writes pass a small memory](large-values-pass-a-small-memory.md).

**Fix** None yet. Only a key that repeats the one before it is skipped. That is just what the older test sends, so that test's pass says little. Two keys in turn still make such an entry.

**Test** `test_a_crowd_with_the_most_arguments_stays_within_memory_and_lets_others_by` with different keys is an expected failure.
