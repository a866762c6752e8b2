# `recover` took another cluster's directory (open for log files of 0.1.0)

**Found by** a model reading the manual's caveats.

**Showed** A directory's file from a cluster with the same node names was copied among one node's blocks. `recover` took it for the log's latest, and refused to go on. By reading, it would have accepted one whose settings were not the latest.

**Cause** A folder has a label, but a single file brings none with it. `recover` compared the cluster's id only with that of the directory which had the latest settings.

**Fix** Every directory names its cluster, and `recover` passes over those of others. Another cluster's entries or tables name none, so they may still put a log in doubt. That is an error, and `accept-loss` then keeps all of the log's own data.

**Open** 0.1.0 counted serials from 1 in every cluster. So its file can replace one of the same name, and pass its checksums.
An extent of a log records no checksum outside its copies. Comparing them at each read would double the reads of such data, and stop them with m nodes off. Comparing them once misses a file that is copied in later. Neither was built.

With k above 1, a stripe's own checksum shows a foreign block among the log's own, but not k foreign blocks. Entries and directories of 0.1.0 remain open.

**Fix for tables** The invariant: a cell of such a table is served only if it belongs to a whole copy that matches the writer's checksum in the directory.
That checksum covers the cells' checksums. So a reader sends it with each read of an extent whose serials are below 2^24 (`blocks.checked_ranges`). The holder reads the copy whole once, remembers the cells' checksums, and compares them at each read.
A mismatch is ordinary damage, which is read around and reported for repair. Nothing new is stored, and new claims start above 2^24. A holder that still runs 0.4.1 is read unchecked, as before.

| Other option | Why not |
| --- | --- |
| Repair rebuilds each such copy under a random name. | It rewrites all old data, and readers still need a check until it has. |
| Remember only a verdict for each copy. | It misses a file that is replaced while the node runs. |
| The reader fetches the whole copy, and remembers. | Up to 20 MiB cross the network again after each move of a log, and a decoded mismatch names no holder. |
| Compare two copies at each read. | It stops with m nodes off, and merged folders may have replaced both. |

**Test** `StrayFiles.GiveRecoverNoDirectory` and `FirstReleaseTable.*`, whose three tests of foreign copies fail without the check. `OpenBug.AnotherClustersEntriesOfTheFirstReleaseAreRead` is expected to fail.

**Cost** None for tables that 0.5.0 writes. The rest is by reading, and was not timed. It falls on tables of 0.1.0, and of the one claim in 128 of 0.2.0 to 0.4.1 that started low, until they are compacted.

- Each copy is read whole at its first use after its holder starts, and small reads are not batched.
- A holder keeps 4 bytes for each 4 KiB, and starts afresh at 256 MiB. Random reads over more than 256 GiB of such copies on one node would be slow.
- A bad sector found at the first use refuses the whole copy, not one cell. If over m copies have one, reads wait for repair, which still works cell by cell.
- A claim of 0.1.0 that gave out over 2^24 serials is not covered beyond them.
