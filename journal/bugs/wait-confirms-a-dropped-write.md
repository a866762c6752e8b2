# HARBOR.WAIT confirmed a payment that rejoin had dropped

**Found by** a model testing seeds and changes of role; the documents had excused it.

**Showed** A payment was acknowledged during a cut. After a promotion, a rejoin and a switchover back, a wait for its key on a new connection answered
1, and neither site had it.

**Cause** The wait names a key, not a write, and covers what the log holds at the call.

**Fix** After any promotion, a wait for a key that does not exist is an error, unless the connection has read it, or some connection to that node has
changed it, in the present reign. A node remembers its last 32,768 such uses or more. A dropped write over a key that still exists cannot be told from
the surviving one by the key alone: that needs the client to name the write, or to read the key, as `pay_once.py` does.

**Test** `WaitTest.AfterAPromotionAMissingKeyMayBeADroppedWrite`.

**Wrong guesses** The first form counted any command that may write as a change. A second tester got a 1 after another connection's `EXPIRE` of the
missing key. Now only an entry's effects count. The tools that waited on a missing key as a barrier had to read it first.

**Cost** On a promoted cluster, a hash and an insert for each key used, and 3 MB. A wait for a deletion that is retried on a new owner must read the
key first.
