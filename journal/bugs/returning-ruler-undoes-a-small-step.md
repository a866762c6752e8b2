# A ruler that returns undoes its successor's small step back (open)

**Found by** a model, as what [the new ruler's fix](restarted-ruler-expires-keys-early.md) leaves.

**Showed** In simulation, answers about the time are 12 ms slow, and the ruler is paused. When it wakes, the site's time steps ahead, by at most 16 ms.

**Cause** Its successor began at a lower bound. The woken node is the first by id and still its own ruler, so all follow it again. Nothing orders two rulers of one steady clock.

**Test** `OpenBug.ARulerThatReturnsUndoesItsSuccessorsSmallStepBack`.
