# A ruler that returned undid its successor's small step back

**Found by** a model, as what [the new ruler's fix](restarted-ruler-expires-keys-early.md) left.

**Showed** In simulation, answers about the time were 12 ms slow, and the ruler was paused. When it woke, every log's time stepped ahead by 12 ms, so keys that were set meanwhile expired that much early.
The same kind showed at promotions. A primary's ruler that went back by 80 ms gave a step ahead of 60 ms there, and a standby's that went ahead by 80 ms gave 58.
Once the simulator's judge allowed 1 ms instead of 2 s, an old story had a key end 13 ms early on the third site of a chain.

**Cause** A lead was taken to hold under any ruler, and a lead that a peer had heard was taken to hold though the log's time had gone back since.

**Fix** [A lead names its ruler](../clock-spread.md#a-lead-names-its-ruler).
By reading, two more: a read that hid a key did not wait for the deadline to pass by the ruler, which is up to 4 ms. And a log that went on after a gap took its lead from the middle of its node's error, not the end. Neither has a test of its own.

**Test** `ReturningRuler.PutsNoLogsTimeAhead`, `NewRuler.*`, `RulerStories.ExpireNoKeyEarly` and `ExpiryStories.WithRightClocks`, which all failed before.

**Not explained** The real-process reproduction of [a slow first answer](slow-first-answer-serves-keys-late.md) ran 19 times with this fix, on an overloaded machine. Once, 4 of 30 keys were served up to 1.3 s late. Once, the primary's three nodes ended while they were being paused and resumed, with no message and no fault that the kernel logged. Neither recurred, and the build before passed 6 of 6.
[A pause inside a comparison](pause-inside-a-clock-comparison.md), which was found later, would explain the first. That is not proved.

A model later reproduced the second symptom. It paused three nodes of one process group, and let their parent end. The kernel sends `SIGHUP` to such an orphaned group, and all three ended with no message. So a script's shell that ends during a pause would explain it. The first run kept no exit codes, so that is not proved either.
It also booted a primary 12 times with 0.4.1, and paused it eight times as it met its standby. No key was over 6 ms late, and no node ended.
