# A seed stalls for good when its relay is lost

**Found by** a model testing seeds in chains.

**Showed** as a `peer add` that never ended, with no advice.

**Cause** Both sides refused to go on with a seed that another source had begun.

**Fix** Any source whose log has the entry that the rows so far reach may go on, once the seed has been idle for 10 s. One that has trimmed past the seed's start asks for a new seed.

**Test** `SeedWholeness.OneWhoseSourceIsLostIsFinishedByAnother`.

**Wrong guesses** None.

**Cost** The wire.
