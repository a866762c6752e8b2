# Repair deleted later blocks on a node that `recover` had not heard

**Found by** a model trying to fix [a past with no trace](a-past-with-no-trace-in-reach-is-served.md). It was shown only in the simulator.

**Showed** etcd was lost, and every holder of the last directory was rolled back. A node with later entries, but no directory, was off during `recover`. Once it had started, the log served its old state, and repair deleted those entries. The true disks could not bring them back.

**Cause** Only `recover` looked for [blocks beyond the directory](recover-falls-back-to-an-old-directory.md). An owner looked for later directories alone.

**Fix** Both use one rule. The first owner after `recover` applies it to every node, and records in its lineage how far the directory went. Any later owner applies it before repair deletes anything on a node.
Such a block stops the log. Once the true disks are back, `recover` turns to the directory that accounts for it.

**Test** `LaterBlocks.*`; all failed before.

**Wrong guesses** That a node without a directory knew no better.

**Cost** The takeover after `recover` lists the log's copies on every node once more.
