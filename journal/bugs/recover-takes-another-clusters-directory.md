# `recover` took another cluster's directory (open for files of 0.1.0)

**Found by** a model reading the manual's caveats.

**Showed** A directory's file from a cluster with the same node names was copied among one node's blocks. `recover` took it for the log's latest, and refused to go on. By reading, it would have accepted one whose settings were not the latest.

**Cause** A folder has a label, but a single file brings none with it. `recover` compared the cluster's id only with that of the directory which had the latest settings.

**Fix** Every directory names its cluster, and `recover` passes over those of others. Another cluster's entries or tables name none, so they may still put a log in doubt. That is an error, and `accept-loss` then keeps all of the log's own data.

**Open** 0.1.0 counted serials from 1 in every cluster. So its file can replace one of the same name, and pass its checksums.
An extent of a log records no checksum outside its copies. Comparing them at each read would double the reads of such data, and stop them with m nodes off. Comparing them once misses a file that is copied in later. Neither was built.

A later reading found a way for tables, which is not built either. The directory has the writer's checksum of each copy, and a rebuilt copy gets a random name. So repair could rebuild every copy with a low serial once, and until then a reader could have each such copy checked whole before its first use.
With k above 1, a stripe's own checksum already shows a foreign block among the log's own. That leaves the entries of a `3x` site that comes straight from 0.1.0.

**Test** `StrayFiles.GiveRecoverNoDirectory`. `OpenBug.AnotherClustersFileOfTheFirstReleaseIsRead` is expected to fail.

**Cost** None.
