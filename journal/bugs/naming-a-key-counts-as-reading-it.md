# `HARBOR.WAIT` confirmed a dropped write whose key had only been named

**Found by** a model testing the clients.

**Showed** A promotion dropped a write. On the new primary a connection sent `WATCH` for its key, or a script that declared the key and did not use it.
`HARBOR.WAIT` then answered 1, though no reply had said that the key was missing. So it did after an `MSETNX` that another key stopped.

**Cause** The [check for a dropped write](wait-confirms-a-dropped-write.md) took each key that a command names as read.

**Fix** `WATCH` and `MSETNX` count for no key. A watched transaction counts for its own keys if it runs, and a script for the declared keys that its commands used without an error.
Whether a script tells its caller what it read is beyond the node.

**Test** `MissingKey.HasNotBeenReadByACommandThatOnlyNamesIt` and `HasNotBeenReadByATransactionThatAWatchStopped`, which both failed before.
`MayBeReadByAScriptOrAWatchedTransaction` pins what must stay.

**Wrong guesses** An [earlier fix](read-in-a-transaction-allows-no-wait.md) let `WATCH` stand for the reads of its transaction.

**Cost** On a promoted cluster, each script builds a set of its keys.
