# A second `peer add` erased the filter

**Found by** a model testing the operator's verbs.

**Showed** The rate and a pause went too, and the next reseed shipped every key.

**Cause** Cause 2: the entry was replaced whole.

**Fix** Only the options that are given change it.

**Test** `test_adding_a_peer_again_changes_only_what_is_named_and_tells_if_it_cannot_follow`.

**Wrong guesses** None.

**Cost** None.
