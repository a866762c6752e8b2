# A refused `peer add` of a drill's copy deposed production

**Found by** a model testing an operator's routine.

**Showed** A copy had been cut off and promoted for a drill. Adding it again, unemptied, exited 1, and production stopped taking writes. Its status did not say why, and advised a `rejoin`.

**Cause** `peer add` wrote the trust first, since it needed that to ask the peer anything. It never compared reigns, and the news of the promotion travelled as soon as the two could talk.

**Fix** The peer is first asked with its own operator's certificate. A peer of a later reign is refused. So is one whose healthy primary this cluster would depose, unless `--force` is given.
`promote --force` names whom it deposes, and the deposed cluster names who did it.

I looked for the same kind in the other verbs. `rejoin` froze a standby, and added it to the primary's peers, before it found that `--reseed` was needed. It now looks first.

**Tests** `DrillCopy.*`, `Rejoin.ThatNeedsAReseedLeavesBothClustersAsTheyWere`, `test_a_copy_that_was_promoted_for_a_drill_is_refused_before_it_is_trusted`.

**Wrong guesses** That the verb could always refuse to depose. In the simulator's stories a promoted DR rightly adds a standby of the old primary, and nothing tells that from a drill. So that direction has `--force`.
And that no check was needed where the peer had an entry already. A promotion makes one for its former source, so only the missing trust held the news back. The test of real processes showed that.
