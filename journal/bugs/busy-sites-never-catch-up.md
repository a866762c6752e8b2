# Busy sites did not catch up after a restart

**Found by** a model that restarted 400 + 200 nodes with 4,096 logs on one machine. Every log served after about 100 s, but DR had not caught up after 280 s.

**Showed** We counted calls every ten seconds, with 600 logs on 56 + 28 nodes and four cores. For half a minute after the logs had opened, the primary sent up to 200 probes a second, and hardly any batch.
DR meanwhile asked 7,000 times a second where the primary's logs were, and 11,000 times while its own logs opened. That was more than any other call.

**Cause** Fixed waits, which a busy peer cannot meet, ended in more work for it.

- A probe had 2 s, however often it failed. It makes the sink collect, prove its ownership and commit, so a busy sink did all that again and again in vain.
- A receipt had 2 s at first, and a check-in always 1 s. Their failure ended the conversation, which then needed a probe.
- A log that asks a peer what it remembers began a new search every 250 ms, beside the earlier ones. Each search that took 250 ms asked every address two to four times.
- A standby's log asks that once it has had no entry for 5 s. So late shipping started those searches, and they made it later.

**Fix** A node measures how long its peer takes to say where a log is. Each of those waits lasts at least a fixed number of such round trips. The measure lapses after 5 s of silence, so a dead peer is left as soon as before.
A probe's wait doubles, up to 32 s, while the sink's node answers other calls. Equal questions to one node share a call, a search begins at the node that answered last, and a log's owner is asked for its memory once at a time.

**Tried** A plain average of the round trips. One answer that a cut had delayed then stretched the waits, and `Shipping.EntriesOfManySecondsEachPassARateLimitAndKeepToIt` failed. The measure now starts at 0, and falls faster than it rises.

Each row is one run of `bench/start.py 56+28 --logs 600` on four cores, with the data in memory. Compilers shared those cores, so trust the counts more than the times.

| Build | First start | Restart | DR's questions where a log is, in the restart | Timeouts that shippers logged, in both |
| --- | --- | --- | --- | --- |
| 31852918 | 96 s | 131 s | 498,000 | 1,635 |
| With the fix | 73 s | 106 s | 59,000 | 58 |

At full size, one run of 73046d4d on a busy machine first started in 168 s. Its restart ended after 202 s with DR caught up, which no earlier run had reached.

**What remains** With 400 ms added to every simulated message, a standby's logs do not open: a collection has a fixed 2 s, and includes the lander's proof. With 300 ms they do.
We tried doubling that wait. The logs then opened even with 900 ms, but shipped no better, since a probe gives all of its collections 5 s. Few real logs met this limit, so it was left.

**Test** `ManyLogs.ShipAfterARestartOfBusyNodesAndAskFewQuestions`, `ManyLogs.ThatGetNoEntriesFromABusySourceAskItFewQuestions` and `SlowSink.IsReachedThoughEachProbeTakesItSeconds`. All failed before.

**Cost** While a peer answers slowly, a batch that is really lost is sent again later, after up to 32 s. A takeover may wait longer for such a peer's memory, within the same 8 s.
