# Pending waits slowed other clients' writes

**Found by** a model testing the clients.

**Showed** With one of two standbys silent and 60,000 waits pending, another client's `SET` took 30 to 46 ms instead of 2.

**Cause** Each move of the healthy peer's watermark woke every wait.

**Fix** A connection's replies come in order, so a wait fixes its goal and then sleeps until the one before it has ended.

**Test** `WaitTest.OnlyAConnectionsFirstWaitLooksAtEachWatermark`.

**Wrong guesses** None.

**Cost** None.
