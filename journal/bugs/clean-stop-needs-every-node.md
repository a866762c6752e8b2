# After a clean stop, logs waited for one node that stayed off

**Found by** a model testing storage.

**Showed** A `3x` primary of four nodes was stopped with SIGTERM, and three were started. Up to three logs of four waited for the fourth node.

**Cause** Once all holders have restarted, a takeover needs m+s+1 of them to rule out a further stripe. A stopping owner knew that there was none, and told nobody.

**Fix** A stopping node freezes each log and records its ends in etcd, whether it hands the log over or finds no heir.

**Test** `CleanStop.EveryLogOpensWithANodeMissing`, which failed before.

**Wrong guesses** Recording only the logs that find no heir is not enough: the heir may stop before its takeover ends. After a power cut a `3x` log still waits. That is inherent only on three nodes: see the end of [torn stripes](../torn-stripes.md).

**Cost** One more write to etcd for each log at a stop, which may take 2 s longer. etcd must outlive the nodes.
