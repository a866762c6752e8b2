# `harbor up` with 600 or 1,000 nodes does not come up on 32 cores (open)

**Found by** a model measuring 0.2.0.

**Showed** 0.2.0 ran 400 + 200 nodes on one machine, but was still waiting for 667 + 333 after 200 s. Now neither comes up. Each row is one run, on 32 cores that other programs used too:

| Nodes | Build | When it was stopped |
| --- | --- | --- |
| 667 + 333 | ef40d57 | After 240 s, 194 nodes had joined, and no log was served. |
| 400 + 200 | ef40d57 | After 120 s, 386 had joined, and no log was served. |
| 400 + 200 | b806351 | After 200 s, DR served all 400 logs, and the primary 61. |
| 400 + 200 | With the pause of 6009b41 | After 170 s, the primary served all, but found no owner on DR for 294. |

**Cause** In the first three, [etcd was swamped](starting-site-swamps-its-etcd.md). The last was not traced, but its six etcd members had used 861 s of CPU.
Every owner also asks every node, so the handshakes grow with the square of the site, and here they share the cores with etcd.

**Fix** In part: see that bug. Claims, and looks at etcd's past, are still repeated after a fixed pause. Spreading those out would delay takeovers, and was not tried.
So many nodes have not been started on separate machines since 0.2.0.

**Test** None in the suite. It needs a machine of its own, for `bench/targets.py many`.

**Wrong guesses** That the polling of `harbor up` takes the cores. That nothing was stuck, since 200 nodes started in 14 s.

**Cost** None.
