# One pipeline of short commands on a long string stopped its log's writes

**Found by** a model that loaded the system as its users would.

**Showed** 10,000 pipelined `APPEND`s to a string of 15 MiB kept another connection's `SET` waiting for 15 s.

**Cause** A job ended its turn for scripts' time, replies' bytes or arguments. These commands had none of those, and each copied the string.

**Fix** A turn ends by the time taken, and connections that have used least go first. See [charging work](../charging-work.md).

**Test** `test_a_pipeline_of_slow_commands_lets_another_write_by` and `Pipelining.AJobPassesThoseOfSendersThatHaveHadTheirTurns`.
