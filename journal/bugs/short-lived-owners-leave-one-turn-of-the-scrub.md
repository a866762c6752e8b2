# Short-lived owners leave one turn of the scrub unfinished

**Found by** a model running the earlier testers' scripts again, after [the scrub's place moved into the directory](scrub-forgets-an-outage.md).

**Showed** With a handoff every 5 s and a period of 24 s, one of 29 damaged copies was left after two periods, in six runs of six. The build before
that change left none.

**Cause** A new owner no longer asked other nodes for the place, so it took its first turn before it had surveyed any holder. That turn stayed
unfinished until the next tick, too late to repair it, and was then the next owner's first.

**Fix** The round begins once the holders are surveyed, or after one tick.

**Test** `ScrubRound.AnOwnerThatSoonLeavesFinishesItsFirstTurn`.

**Wrong guesses** Waiting on the ledger's signal, which a survey does not raise. Every turn was then a tick late, and 18 to 20 copies were left.

**Cost** None.
