# `HARBOR.WAIT` confirmed a dropped write whose key had only been named

**Found by** a model testing the clients.

**Showed** A promotion dropped a write. On the new primary a connection sent `WATCH` for its key, or a script that declared the key and did not use it.
`HARBOR.WAIT` then answered 1, though no reply had said that the key was missing. So it did after an `MSETNX` that another key stopped.

**Cause** The [check for a dropped write](wait-confirms-a-dropped-write.md) took each key that a command names as read.

**Fix** A key counts once a command on it has run, in a script or not, and its request has been answered without an error. `WATCH` and `MSETNX` count for none.
Each note has its request's place, so that a wait ignores later reads. Whether a script tells its caller what it read is beyond the node.

**Test** `MissingKey.HasNotBeenReadByACommandThatOnlyNamesIt` and `HasNotBeenReadByATransactionThatAWatchStopped`, which both failed before.
`MayBeReadByAScriptOrAWatchedTransaction` and `StaysReadWhateverElseNamesIt` pin what must stay.

**Wrong guesses** An [earlier fix](read-in-a-transaction-allows-no-wait.md) let `WATCH` stand for the reads of its transaction.
The first form of this one still noted keys on arrival, and erased those that went unused. A tester showed that this erased other requests' reads too, and failed their waits.

**Cost** On a promoted cluster, a job lists the keys that it has used.
