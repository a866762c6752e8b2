# Another caller's write passed for the retry of a refused one

**Found by** a model reading what [an earlier fix](like-write-clears-a-refusal.md) left.

**Showed** Over fakes. `INCR` got `CLUSTERDOWN`, and another caller on that connection sent the same `INCR`. The first caller's wait, sent without awaiting the write,
answered 1 while the library still had the write to send. So it did after two like calls of an unknown script and one retry.

**Cause** A like write counted as the retry, even one that got `NOSCRIPT` itself.

**Fix** Nothing makes up for `CLUSTERDOWN` or `READONLY`, and each `NOSCRIPT` needs its own retry. [Some cases stay open](wait-in-a-later-packet-misses-its-write.md).

**Test** `RefusedWrite.ALikeWriteDoesNotPassForItsRetry`, `MayBeAScriptThatAStandbyRefused` and `AnotherCallOfTheUnknownScriptIsNoRetry`. All failed before.

**Wrong guesses** That `MOVED` needed no making up either. But a node redirects to a dead owner, and then takes the log itself, so go-redis failed to ride through a kill.

**Cost** A connection's waits fail for the whole second after `CLUSTERDOWN` or `READONLY`, even once the retry has succeeded.
