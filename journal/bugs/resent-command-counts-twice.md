# A command that is sent again counts twice (no fix exists)

**Found by** a model testing the clients.

**Showed** An `INCR` is committed, its reply is lost, and the library sends it again. A pop whose reply is lost loses its element in the same way.

**Cause** A request of the Redis protocol has no id.

**No fix exists in the server.** Take two runs. In both, a node commits an `INCR`, sends the reply, sees the connection end, and then gets the same `INCR` from that host on a new one.
In the first, the program got the reply, and means a second increment. In the second, the reply reached only the host's kernel or a proxy, and the library is trying again.
The node sees the same packets, but must count 2 in one run and 1 in the other.

A node sometimes knows that a reply never left. Even then the next like `INCR` may be another worker's, since workers on one counter send just that. To drop it would lose an acknowledged write.
To refuse it would say that nothing changed, which is false if it was the retry. A [watched transaction](library-sends-a-watched-transaction-elsewhere.md) differs, since its retry lacks the `WATCH` that a new one has. That part is fixed.

**Test** `StatedLimit.ACommandThatIsSentAgainTakesEffectTwice` is expected to fail.
