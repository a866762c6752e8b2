# An intact standby called its log lost, because its peer was ahead

**Found by** a model testing the fix of [peers that missed a lost end](peers-that-answer-miss-a-lost-end.md).

**Showed** A primary shipped to a relay, and both shipped to a third cluster. That one had a term's first entry through the relay, and later ones directly. The primary was lost, and the others restarted. The relay, with all its disks, asked for `accept-loss`, and could be neither read nor promoted.

**Cause** Only the memory of the third cluster's log owner knew of the second source. Its successor said that the relay had shipped the whole term.

**Fix** The directory names the cluster that has shipped all of the last term. The name is erased before another source's batch is answered, and so before that source can land entries. A peer holds the rest of a term against a relay only if its directory names that relay.

**Test** `LostEnd.IsNotHeldAgainstARelayWhosePeerHadTheRestFromThePrimary`, which failed before. `LostEnd.OfARelayIsKnownToAPeerThatHasRestarted` shows that a real loss is still noticed.

**Wrong guesses** None.

**Cost** The directory and its edits gain a field. A second source costs at most one edit in a term. For a term that has had two sources, or that an earlier release stored, a peer proves only the first entry against a relay.
