# Large values took a node past a small `storage.memory` (partly open)

**Found by** a model comparing the documents with each other.

**Showed** The settings said that a node keeps below `storage.memory`. With 64 MiB, one write and read of a 16 MiB value took its owner to 188 MiB.
Crowds of such writers passed 256 and 512 MiB too, and kept within the default. [The manual of that time](../results-before-0.5.0.md#memory-with-large-values) has the peaks.

**Cause** A value is copied whole at each stage: the request, the entry, its stripes, the write buffer, the flush, each input of a merge, and the reply.
The node can shrink its buffers and make requests wait, but each stage must let one value through, and the stages of different values and logs overlap.

**Tried** A heap profile of one client that wrote 16 MiB values to a node of 256 MiB had 160 MiB allocated in two flushes, 120 in one commit's three stripes and their packed copies, 40 in write buffers, and 20 each in the request, the entry and its chunk.
So small nodes were made to flush one large value at a time. These are the highest peaks of three `3x` nodes, in MiB, in one run each on a crowded machine.

| `storage.memory` | Values | Logs | Writers | Before | After |
| ---: | --- | ---: | ---: | ---: | ---: |
| 256 | 16 MiB | 1 | 1 | 341 | 294 |
| 256 | 16 MiB | 16 | 12 | 312 | 297 |
| 256 | 4 MiB | 16 | 48 | 271 | 227 |
| 512 | 16 MiB | 1 | 24 | 460 | 441 |

The largest values still passed the limit, so that was not kept. An idle node has about 40 MiB, and one value by itself adds 125.

**Fix** A tighter gate cannot help where one value alone passes the limit. So below 1 GiB the limits on a client's request follow the memory, and `SizeLimits` has them all. A value may take a 128th, and an entry a 64th.
The parser drops a request that is too large as it arrives. What commands, transactions and scripts make is checked each time that the entry doubles, and at its end. Deletes always pass, and a reply's longest values do not count. At first only its last string was exempt, and a model found that a stored message with a long first field could not be read.
The log and the sink keep the formats' limits, so stored data opens and a standby takes all that it is sent.

**Left** A standby with less memory than its primary still passes it, as does a node that reads or merges larger values from before. Only streaming every stage would mend those.
A crowd of 48 writers of the largest values peaked at 443 MiB of 512 and 236 of 256, but at 151 of 128 and 115 of 64. Values of 100 kB gave 140 and 120 there, so lower limits would not help. Each peak includes 39 MiB of the program's own files, which the system can drop.

**Cost** A node with under 1 GiB refuses new values that 0.4.0 took. At first it [refused to move stored ones](small-nodes-refuse-stored-values.md) too. The manual no longer says that no request fails for memory.

**Test** `test_the_largest_value_stays_within_the_least_memory` and `SizeLimitsTest.*`. `test_a_standby_with_less_memory_than_its_primary_stays_within_it` is expected to fail.
