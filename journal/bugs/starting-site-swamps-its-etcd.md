# A large site that started at once swamped its etcd for good

**Found by** a model testing the start of [1,000 nodes](up-with-a-thousand-nodes.md).

**Showed** `harbor up` with 180 + 22 nodes, on eight cores that others used too, had not returned after 100 s. 0.2.0 took 12 and 25 s. With 400 + 200 on 32 cores, no log was served after two minutes.
Nodes logged that etcd gave no answer in time. In 44 s they made 22,000 connections to it.

**Cause** A call that timed out or was cancelled closed its connection, so the next needed a handshake, which costs etcd more than a request does. That was rare until
[a second member checked each answer](a-damaged-revision-splits-etcd.md). After 200 ms a third was asked too, and the slower of the two cancelled. Each look at etcd's past also dialled all members afresh.
So once etcd was 200 ms late, its load multiplied; once it was 1 s late, every read was sent again; and at 4 s a node began its join over.

**Fix** A connection outlives a read that was given up, and serves again once it has finished. A process's patience, and its wait before asking a third member, grow with the time that etcd's last answer took.
The 202 nodes then started in 54 s.
A primary of 400 still had 140 nodes trying to join after 200 s, each reading the whole view several times a try. So after a slow try, a node now pauses for up to 0.1 s for each node in the file.
All 400 then joined within 100 s. [The pair as a whole](up-with-a-thousand-nodes.md) still did not come up.

**Test** `LargeStart.*`, `BusyEtcd.ACallThatIsGivenUpCostsNoConnection` and `BusyEtcd.AMemberThatWasSlowIsGivenLonger`, which failed before.

**Wrong guesses** That one machine is simply too small: 0.2.0 started on the same cores. Keeping the connections alone halved the handshakes, and the site still did not start.
Nor did it with a patience that grew while the limit of a call stayed at 4 s.

**Cost** If etcd was slow just before a member hangs, one call may wait 8 s for that member, and not 2. A tester who slowed etcd and then hung it timed takeovers and `promote` at 2 to 18 s, against 1 to 4 before.
If etcd hangs while a site of 400 starts, its last node joins up to 40 s after that ends. A start is still slower than in 0.2.0, since each owner now
[asks every node](bystander-of-a-restore-is-not-heard.md), and on one machine all those handshakes share its cores.
