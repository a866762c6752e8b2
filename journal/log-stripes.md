# One commit is one stripe, and one is in flight

**Problem.** The starting design gave each extent one block size, and pipelined appends that each carry a commit
mark. A commit is anything from a 10-byte heartbeat to a 32 MiB entry, so a fixed size means heavy padding or entries
that span stripes, and then takeover must also decide what half an entry means.

| Option | For | Against |
| --- | --- | --- |
| Fixed log blocks, pipelined | The requirements' words, for logs too; latency of one commit | A header on every small block; entries torn across stripes; an uncertain tail of any length |
| A stripe sized to its commit, pipelined | No padding; a commit is atomic | Explicit marks; holders must order appends |
| The same, one in flight | Any block of stripe n+1 proves n committed; the uncertain tail is one stripe; batches grow with load | A write can wait for two commits |

**Chosen:** the last. Only it was built, so the other two have no numbers. Tables, which are the applied data and
nearly all of the bytes, keep fixed-length stripes.

All blocks of a stripe have one size, so a stripe's address is its byte offset in every copy. The block store
therefore knows nothing of stripes: it keeps append-only runs of bytes, with no index.

**What it costs.** On 60 nodes across 15 machines at 5,000 writes/s a log, write latency was p50 9 ms, on a network
whose least round trip is 3 ms. Lag per write was p50 55 ms on a 40 ms link.

**A spare needs an opening stripe.** I first meant to open spares with no message at all, by naming the holders'
incarnations in the directory. After a power cut of the whole site nobody would know such an extent, and "nobody knows
it" cannot be told from "every disk is empty". Stripe 0 of a log extent is there to leave that witness.

**Wrong guess.** Below full width I recorded only the *length* of the log in etcd. The simulator found that the last
stripe can then be on exactly k holders, so that one more wiped disk sticks the log for ever. The pointer now carries
that stripe.
