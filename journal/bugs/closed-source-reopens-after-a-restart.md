# A cutover's source took writes again after a restart or a failover

**Found by** the model that wrote the import, which left it as a caveat in the manual.

**Showed** An application that had not been moved yet could write to the old source again, and those writes never reached Harbor.

**Cause** The setting that closes the source was only in its primaries' memory.

**Fix** Replicas are closed with their primaries. After a success every server is sent `CONFIG REWRITE`. If that fails and the server has a file of users, they are saved there without the right to write. Any other server is named, as is a replica that is out of reach, or that only Sentinel or the cluster lists.

**What is left** We tried each other thing that outlasts a restart, on Redis 7.0.15 and 8.8.0.

- With an append-only file, 7.0.15 loaded one key of three once its users could not write: it drops the transactions. That would destroy the source's data, so such a server's users are left alone. 8.8.0 loaded all three, but we do not know which releases and forks do.
- A cluster's node that gives up its slots serves no reads either, and at its restart takes back those that have keys.

A server with no such file starts from its command line and its data, and no key or function can make it refuse writes. That is how a Redis in a container runs by default, so to refuse its cutover would stop ordinary imports.

**Test** `test_a_source_with_only_a_file_of_users_stays_closed`, `test_a_closed_source_can_still_load_its_transactions` and `test_the_source_stays_closed_after_a_failover_or_a_restart`. `test_a_source_with_no_file_stays_closed_after_a_restart` is expected to fail.

**Cost** The source's files of settings are rewritten. To undo a cutover, the replicas need the command too, and then all need `CONFIG REWRITE`. The import prints that.
