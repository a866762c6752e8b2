# Large values take a node past a small `storage.memory` (open)

**Found by** a model comparing the documents with each other.

**Showed** The settings said that a node keeps below `storage.memory`. With 64 MiB, one write and read of a 16 MiB value took its owner to 188 MiB.
Crowds of such writers passed 256 and 512 MiB too, and kept within the default. [The manual](../../docs/reference/performance.md#memory-with-large-values) has the peaks.

**Cause** A value is copied whole at each stage: the request, the entry, its stripes, the write buffer, the flush, each input of a merge, and the reply.
The node can shrink its buffers and make requests wait, but each stage must let one value through, and the stages of different values and logs overlap.

**Fix** None, and none was built. A tighter gate cannot help where one value alone passes the limit. Refusing large values would break the promise that no request fails for memory, and a standby cannot refuse
what its source took. A higher least setting would stop nodes that run well on small values. The stages would have to stream values. The documents now say what happens.

**Test** `test_the_largest_value_stays_within_the_least_memory`, which is expected to fail.
