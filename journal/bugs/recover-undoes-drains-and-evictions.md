# `recover` undid drains and evictions

**Found by** a model testing the operator's upkeep.

**Showed** Drained nodes took data again, and were then evicted as empty. Stripes were lost.

**Cause** Cause 9: only etcd knew the duties, and `recover` wrote the members from the file.

**Fix** Each node keeps the duties in a file, `roster`. `recover` takes the latest that it can find, and does not wait for evicted nodes.

**Test** `Witnesses.RecoverKeepsDrainsAndEvictionsThroughAPowerCut`.

**Wrong guesses** Asking the running nodes' views is not enough after a power cut.

**Cost** One small file, written at each start and each change of a duty.
