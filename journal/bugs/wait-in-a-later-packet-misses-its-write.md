# A wait in a later packet can confirm before its unawaited write (open)

**Found by** a model reading what [earlier](wait-confirms-behind-a-refused-write.md) [fixes](redirected-wait-overtakes-its-write.md) left.

**Showed** Over fakes. A caller sends a write and, without awaiting its reply, a wait, which arrives after the write's refusal has left. The wait
answers 1 before the library has sent the write again, in two cases:

- Another caller on that connection sends the same write meanwhile, which passes for the retry.
- The refusal was `MOVED`, and the retry takes over a second. The wait is redirected after that second, and gets to the new owner first.

**Cause** A wait names no write, so the node must guess whether a library still has one to send.

**Fix** None. In both cases the node gets the same bytes, at the same times, as from a client that awaited each reply, and whose wait must succeed.
A longer memory would only move the limit, and fail correct clients for longer. A caller that awaits the write's reply is safe.

**Test** `OpenBug.AnotherCallersLikeWritePassesForTheRetryOfARefusedOne` and `OpenBug.AWaitOvertakesARedirectedWriteWhoseRetryTakesOverASecond`,
expected to fail.
