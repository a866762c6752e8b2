# A restored etcd gave out the true epoch again

**Found by** a model testing the first fix for a restored etcd.

**Showed** The log's present holders booted 8 s after the others. The old state opened, under the epoch that the true directory had, and swept that
away as its own garbage.

**Cause** Cause 9: two claims of one epoch made the same ids, and an owner took all of its epoch for its own.

**Fix** Each claim counts serials from its own start, and an ancestor is a range of them. A doubt names its witness. If the log has run on meanwhile,
each `recover --force` turns to the other history, and `accept-loss` keeps the present one.

**Test** `Witnesses.OfAnEpochThatARestoredEtcdGaveOutAgainAreNoGarbage`.

**Wrong guesses** Taking the highest directory picks either history by chance.

**Cost** Until a node with the true directory is up, the old state is served. Meanwhile repair leaves alone any node with a table of an unknown claim
(`Witnesses.ThatAreOffKeepTheirTablesOnOtherNodes`), but may sweep that history's other copies.
