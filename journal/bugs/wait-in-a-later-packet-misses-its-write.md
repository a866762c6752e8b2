# A wait in a later packet can confirm before its unawaited write (narrowed)

**Found by** a model reading what [earlier](wait-confirms-behind-a-refused-write.md) [fixes](redirected-wait-overtakes-its-write.md) left.

**Showed** Over fakes. A caller sends a write and, without awaiting its reply, a wait, which arrives after the write's refusal has left. The wait
answers 1 before the library has sent the write again, in two cases:

- The refusal was `MOVED`, and the wait gets to the new owner first. Either the library sends it straight there, or it is redirected after a second, and the retry takes longer.
- The refusal was `NOSCRIPT`, or `MOVED` from a node that then took the log. Another caller on that connection sends the same write, which passes for the retry.

**Cause** A wait names no write, so the node must guess whether a library still has one to send.

**Fix** [One case](another-callers-write-clears-a-refusal.md) is fixed.
So is a `HARBOR.WAIT` that gets to the owner before a prompt retry, as a model that reviewed this page suggested. A node tells the owner of a write before it answers `MOVED`. The owner holds that user's and host's waits on that key until they have written it, or for 5 s.
That costs one call before each such `MOVED`, of at most 100 ms. `AnnouncedWrite.*` and `test_a_wait_does_not_overtake_its_redirected_write` check it.

**What is left** A retry may take longer, the wait may arrive before the refusal, or another caller may write that key. A plain `WAIT` names no key, so one write that is never retried would hold up all of a host's waits.
No fix of those leaves waits usable. Take two runs, in which a client gets `MOVED` for a write,
and then the new owner gets a wait on another connection. In one, the wait is that caller's, and the retry has yet to come. In the other, the writer has gone for good, and the wait is a stranger's.
Every node gets the same bytes at the same times. To be safe in the first, a cluster must fail the wait in the second, however late it comes: one `MOVED` would end a log's waits for ever.
Closing the writer's connection changes neither run.

The second case could be made an error. But it has the bytes of a correct client's first use of a script on a node, or of its ride through a takeover, and those would fail too.

**Nor can a bare wait always notice a promotion.** A client's write to a key is acknowledged behind a cut link, and that site dies. The standby is promoted. The client connects there and waits, and a third site is in step.
In a second run the client never wrote at the old site, and waits for another connection's write to that key at the new one, which also happens in the first run. No living node can tell the runs apart, and the second wait must succeed.
`HARBOR.WAIT` with an era names what the bare wait leaves out.

Since 0.5.0, [a wait can name its write](../waits-name-their-write.md), and neither argument applies to that form.

Within an era, a caller that awaits the write's reply is safe. So is a [confirming user](../confirming-users.md), which sends no wait: `ConfirmingTest.ALibrarysUnseenRetryCarriesItsOwnConfirmation` runs both cases.
That is a way around the bug, and no fix of the waits. Only removing them would close it, and that would break programs which use them safely.

**Test** `StatedLimit.AWaitOvertakesARedirectedWriteWhoseRetryTakesLong` and `StatedLimit.AnotherCallersLikeScriptPassesForTheRetryOfAnUnknownOne`,
expected to fail.

**Wrong guesses** An error for every wait within a second of `MOVED`, and no redirection. That cured the first test, though not a wait sent straight to the new owner.
But ioredis and go-redis, awaiting each reply, then failed 7 of 9 runs of the tests in which they ride through the end of an owner. It was undone.
