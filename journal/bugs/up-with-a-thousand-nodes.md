# `harbor up` with 600 or 1,000 nodes does not come up on 32 cores (partly open)

**Found by** a model measuring 0.2.0.

**Showed** 0.2.0 ran 400 + 200 nodes on one machine, but was still waiting for 667 + 333 after 200 s. On 0.3.0 neither came up. Each row is one run, on 32 cores that other programs used too:

| Nodes | Build | When it was stopped |
| --- | --- | --- |
| 667 + 333 | ef40d57 | After 240 s, 194 nodes had joined, and no log was served. |
| 400 + 200 | ef40d57 | After 120 s, 386 had joined, and no log was served. |
| 400 + 200 | b806351 | After 200 s, DR served all 400 logs, and the primary 61. |
| 400 + 200 | With the pause of 6009b41 | After 170 s, the primary served all, but found no owner on DR for 294. |

**Cause** [etcd was swamped](starting-site-swamps-its-etcd.md) by retries, and every owner asked every node.

**Fix** In part: see [large starts](../large-starts.md). A first start of 400 + 200 now takes 19 to 25 s, and a restart 29 to 40 s. A start of 667 + 333 took about 170 s, and its restart had not ended after 200 s.
Since [reads of etcd's past are bounded](heirs-swamp-etcd-with-reads-of-its-past.md), that restart has ended once. One of 4,096 logs has not.
The cores are full throughout. So many nodes have not been started on separate machines since 0.2.0.

**Test** `LargeStart.NothingGrowsMuchFasterThanTheSite` counts the growth in the simulator. What is open needs a machine of its own, for `bench/start.py 400+200 667+333`.

**Wrong guesses** That the polling of `harbor up` takes the cores. That nothing was stuck, since 200 nodes started in 14 s.

**Cost** See that entry.
