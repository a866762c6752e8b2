# Two paused nodes stalled the reads of other nodes' logs

**Found by** a model pausing two of eight `3x` nodes for 2 s.

**Showed** The longest read took 1.3 and 1.7 s, though the longest write took 0.4 s.

**Cause** Two silent holders of six defeat the proof by a quorum. The proof by etcd then asked the holders again, and waited up to 5 s for the silent ones, since their answers would have spared it a look at etcd's members. Later reads queued behind that round.

**Fix** A round waits for a silent holder once, for `log.slow_holder`. It then goes by etcd's members, and turns to the silent nodes again only if those have restarted. What counts as proof is unchanged: a holder could always time out.

**Test** `PausedHolders.TwoOfEightNodesStallNoReadOfAnotherNodesLog`. It failed before.
