# Requests fail just before a site's last node starts

**Found by** the project's CI, in one run of `test_a_released_builds_data_opens_whole`.

**Showed** After all nodes of a site were started, `status` showed every log served, and a read got `CLUSTERDOWN the last change is on too few disks
to be shown`.

**Cause** Nodes start one after another, so a log can open for reads only, a moment before the last one is up. It then refused writes, and reads of
the keys in its last stripe, at once. It went on refusing for up to half a second after there were enough nodes, until it opened again. The refusal of
reads came with [an earlier fix](entry-shown-below-full-width-vanishes.md); that of writes is in 0.2.0 too.

**Fix** Such a request is held, as during a handoff, for the first 5 s and whenever enough nodes are up. The test also took a served log to mean that
all nodes had started, which no wait in the product can make true on a busy machine, so it now waits for them. Its checks are unchanged.

**Test** `ReadsOnly.AWriteIsHeldUnlessNodesStayAway` and `UnsureKeysOfAStandby.AreWaitedForIfTheLastNodeIsAboutToStart`. Both failed before.

**Wrong guesses** The 5 s first counted from the log's claim. That missed a log that had long been open when its landing stream reopened, and a
takeover that had waited for nodes.

**Cost** If the nodes do stay away, the first refusals come up to 5 s later, and that log's other reads wait as long if it has such keys.
