# `recover` trusted a rolled-back disk, and the good copies were deleted

**Found by** a model testing the disks.

**Showed** One holder came back from a snapshot while the other two were off. `recover` opened an old state, and kept it when they returned.

**Cause** Cause 14: nothing compared a returning node's directories with the log's past. They counted as garbage.

**Fix** A directory lists its ancestors. Before repair deletes anything on a node, it looks for a directory that was in use and is not among them, and
stops the log.

**Test** `Witnesses.ThatRecoverMissedStopTheLogWhenTheyReturn`.

**Wrong guesses** Comparing terms fails, since `rejoin` drops some rightly. Two records are too few here: `recover` may rightly pass over a second
that was never committed.

Leaving the search to repair's sweep found the witness only after many seconds, so an owner also asks each node that joins.

**Cost** Until a witness returns, the old state is served: nothing in reach knows better. A witness must decode, so on `rs(10,4)` it takes ten nodes.
The two histories cannot be merged.
