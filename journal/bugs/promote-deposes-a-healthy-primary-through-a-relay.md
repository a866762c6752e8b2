# `promote` deposes a healthy primary through a relay

**Found by** a model testing changes of role.

**Showed** as `promote` without `--force` succeeding at the end of a healthy chain.

**Cause** Cause 5: a relay answered that it was no primary, without asking its own source.

**Fix** It passes the question on, with a list of the clusters that have asked.

**Test** `ReignNewsTest.PromoteSeesAHealthyPrimaryBehindARelay`.

**Wrong guesses** None.

**Cost** The wire. The whole chain has to answer within the same 1.5 s.
