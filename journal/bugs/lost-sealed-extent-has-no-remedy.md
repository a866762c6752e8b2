# A log that had lost a sealed extent could be neither used nor given up

**Found by** models testing storage, roles and the mirror.

**Showed** More than m disks of a table, a log extent or a landing extent were lost. The log, or the whole standby, answered only errors, and `accept-loss` said that no log was waiting.

**Cause** Cause 8: only a takeover that could not find a log's end declared a loss.

**Fix** An extent is lost when fewer than k of its copies are undamaged on nodes that are not evicted. The owner first tries a checkpoint, which saves what is still in memory. Then `accept-loss` builds the state from the checkpoint that keeps the most entries, or with `--empty` from nothing; a landing stream drops the extent. Going back into a lost extent is reported in the same way. The verb says that a log goes on only once its state opens.

**Test** `tests/simulated/durability/lost_extent_test.cc`. The cases of a table and of a landing stream failed before.

**Wrong guesses** A stream first just dropped its lost segments. The gap in its positions then stopped the node, in one real run of four; `Salvage.AStreamHasNoGapWhereItsLostRecordsWere` shows it.

**Cost** Going on drops the older checkpoints. The consent is kept in memory, so if another node takes the log meanwhile, the verb must be run again.
