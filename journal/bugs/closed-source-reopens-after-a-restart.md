# A cutover's source took writes again after a restart or a failover

**Found by** the model that wrote the import, which left it as a caveat in the manual.

**Showed** An application that had not been moved yet could write to the old source again, and those writes never reached Harbor.

**Cause** The setting that closes the source was only in its primaries' memory.

**Fix** Replicas are closed with their primaries. After a success every server is sent `CONFIG REWRITE`. A server that has no file or forbids that cannot be made to remember, and is named, as is a replica that is out of reach, or that only Sentinel or the cluster lists.

No fix exists for a server with no file. All that outlasts its restart is its data, and no key or function can make it refuse writes. To refuse the cutover would only leave the operator to stop the writers by hand, with the same risk.

**Test** `test_the_source_stays_closed_after_a_failover_or_a_restart`. `test_a_source_with_no_file_stays_closed_after_a_restart` is expected to fail.

**Cost** The source's files of settings are rewritten. To undo a cutover, the replicas need the command too, and then all need `CONFIG REWRITE`. The import prints that.
