# WAIT confirmed a write that another node had taken

**Found by** a model testing the clients.

**Showed** redis-py's cluster client sent `SET` to one node and `WAIT` to another, which answered 1 while DR lacked the key. A connection whose log
had left was also answered from that log's last watermark, after the standby had been replaced by an empty one.

**Cause** `WAIT` looked only at its own node's logs, and at the frozen watermarks of those that had left. The documents made the first an assumption.

**Fix** A peer also has to pass a round in which every log's owner proves its end, and answers once the peer has reached it. Waits share rounds, which
are paced by the number of logs.

**Test** `test_wait_covers_a_write_through_another_node`.

**Wrong guesses** Asking all logs only for a connection that has written nothing would be cheaper, but a pool's connection has usually written
something else.
The first form held no round on a deposed cluster, where a second tester then got a 1 for a write that was left behind
(`WaitTest.CountsNoPeerThatLacksAnotherNodesLogEvenOnceDeposed`).

**Cost** `WAIT` is as slow as the slowest log, and counts nobody while any log is unserved. At 400 logs it may take 200 ms more, and a node that is in
constant use for it makes 2,000 calls a second for each peer. `HARBOR.WAIT` is unchanged. A new message.
