# A deep pipeline took seconds to be redirected

**Found by** a model, which traced [the 8 s that writes waited after a move](../placing-by-load.md#the-tenth-of-050) on separate machines.

**Showed** After a log moved, its former owner answered about 2,000 requests a second on each connection that still had writes for it. That included the requests for logs that had stayed.
A client that keeps its writes in order must have all of those answers before it goes to the new owner. That costs time, and no data. 0.4.1 has the same limit, and [a worse fault beside it](moved-is-withheld-from-a-busy-client.md).

**Cause** A node [tells the new owner](wait-in-a-later-packet-misses-its-write.md) of a write before it answers `MOVED`, and took no request from that connection during the call.
So each call was for one read of the socket. With TLS that is one record of 16 KiB, or about 70 small writes. The call takes up to 100 ms if either host is starved, which is when logs move and pipelines are deep.

**Fix** Requests are taken during a call, until 4,096 keys await the next. When a call ends, the replies that were ready as it began may leave. So it still holds that no `MOVED` leaves before its own call has ended.

**By itself** Six nodes had twelve logs of 5,000 writes a second, with the slow packets of `bench/slow_site.py`, at 4 ms and 4 of jitter, and its noise. Clients used TLS and `--by-node`.
A node was drained, and then given logs again while `harbor bench` was stopped for about 4.3 s. So the client sent its backlog to the former owners. Three runs each, in turns, on a busy host:

| | Before | After |
| --- | --- | --- |
| The deepest pipeline at its first `MOVED`, in writes | 7,445; 4,761; 4,568 | 10,127; 10,843; 9,750 |
| From then until its last, s | 3.51; 2.14; 2.72 | 0.41; 0.38; 0.58 |
| The same for the drain, with under 1,000 in flight and no backlog, s | 0.21; 0.34; 0.22 | 0.03; 0.05; 0.07 |
| The slowest write, less the client's stop, s | 3.8; 2.5; 2.8 | 1.7; 1.4; 1.5 |

What is left of the last row is mostly the heir's work on the backlog. At the old rates, the 12,900 redirects of the tenth would take 6 to 8 s, and the benchmark's full pipeline of 20,000 would take 9 to 12.
That this was the whole of the tenth's stalls is an inference, since the fix had not run on separate machines when this was written.

**Test** `AnnouncedWrite.ADeepPipelineTakesAFewCallsAndNoRedirectLeavesBeforeItsOwn`, which got 2,158 of its 20,000 redirects in 70 ms, and `AnnouncedWrite.KeepsNoWriteToAnotherLogFromRunning`.

**Cost** While redirects keep coming, a reply on that connection may wait for two calls, where it waited for one.

**Wrong guesses** That the benchmark followed redirects badly. It was not changed. That a bounce was needed: any move under a deep pipeline did it.
My first trial had no TLS, and there 10,455 redirects took 1.8 s. No benchmark on one machine has TLS for its clients, and most have no delay between nodes, so none showed it.
