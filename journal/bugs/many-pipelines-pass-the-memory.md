# Many pipelining connections took a node far past `storage.memory`

**Found by** a model testing under load.

**Showed** 9,900 connections, each with pipelines of 200 small `SET`s, took a node to 1,666 MiB, with a limit of 1,024.

**Cause** Cause 11. Each connection had an allowance of 64 KiB whatever their number, and buffers that nobody was charged for.

**Fix** [One account for what connections hold](../connections-memory.md). The peak is now 490 to 698 MiB, in ten runs.

**Test** `SessionTest.ManyPipelinesStayWithinTheBudget`, which held 63 MiB of a budget of 16 before.

**Wrong guesses** That the plain connections of the report were the worst case. With TLS, each took 75 KiB before it had sent a command.

**Cost** None that could be measured. Among thousands of connections, requests of a few KiB may now wait their turn on a full node.
