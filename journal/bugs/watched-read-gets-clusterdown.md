# A read after `WATCH` got `CLUSTERDOWN`, and redis-py overdrew an account

**Found by** a model testing clients.

**Showed** A `GET` between `WATCH` and `MULTI` failed while a node was dead. redis-py 7.4 reconnected without a word, and ran the transaction where nothing was watched.

**Cause** Only `EXEC` had `CLUSTERDOWN` replaced. The commands before `MULTI` were shielded from `MOVED` alone.

**Fix** Every command of a connection that watches gets `ERR` in place of `CLUSTERDOWN`. The watch stays in force.

**Test** `AbortedMultiTest.NothingBehindAWatchGetsAnErrorOnWhichLibrariesReconnect`.

**Cost** Libraries no longer retry such a read, so the application sees the error.
