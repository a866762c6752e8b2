# A later waiter was served before the first

**Found by** a model testing real processes.

**Showed** 1,000 workers waited in `BLPOP`, and jobs were pushed singly. About 50 of 200 went to a worker that was not first in line.

**Cause** Every 5 s a waiter tried again, to prove that its node still owned the log. That try was an ordinary pop, so it could take an element whose push was still being committed.

**Fix** A waiter that is behind another only asks for the proof, and tries again if that fails.

**Test** `BlockingTest.AWaiterThatOnlyChecksItsOwnerTakesNothingAheadOfTheFirst`.

**Cost** None. The tries at a timeout, after a change of settings, and of a stream's readers can still come out of turn.
