# Going back with less than a whole log

Three faults, each reproduced on a12d0b9 with real processes. No option below was timed.

## A reseed after a trim

After `peer remove` and a trim, `rejoin --reseed` exported 0 of 500 acknowledged writes and exited 0.

| Option | Verdict |
| --- | --- |
| Refuse | Safe, but leaves no way back. |
| Export every row | The size of the whole cluster, with nothing to tell the lost writes by. |
| `verify`'s pinned states and range hashes | Sends least, but a handoff or 30 s of idleness loses a pin, and a seed has no state to pin. |
| Merge two listings of rows, page by page (chosen) | Stateless. The primary sends keys and hashes, which is less than the seed that follows. |

A plain difference also holds every key that the new primary has created, as a deletion. Replaying that would destroy
new payments. So the primary's log since the fork is read too: its own new keys are left out, and a row that it has rewritten is
marked uncertain. Past 128 MiB of such keys in a log, or if that log is trimmed, more rows are exported as uncertain, and none fewer.

Lines of an export were told apart by log, position and time. Rows share those, so a digest now includes the effects.

## A seed whose source changes

A seed knew the position of its newest row, but not the term. Any log that reached the position made it whole.

| Option | Verdict |
| --- | --- |
| Take entries only from the same source and era | Breaks a seed at each switchover, and misses a relay that goes back within one era. Kept for seeds that a12d0b9 began. |
| Start the seed again unasked | Drops what may be the only copy of those rows. |
| Record the term (chosen) | One rule for all sources. |

Recording it at each flush is too late, since the engine writes files when it likes. It is recorded before each piece is
loaded, which costs a directory commit for each piece while the source takes writes.

## A checkpoint on a standby

It trimmed past the time through which all logs are complete. Now it never does. Nodes publish that time up to 10 s apart, so the
command publishes it every 250 ms while it runs, and a live standby is still trimmed at once. `rejoin` resets the time, which going back
makes too late. Full disks still trim past it: otherwise a full standby could never take the entries that would move it.

## The names of effects

`cli.md` said that `log read` uses `HARBOR.LOG`'s names, and `formats.md` gave the real ones. Programs read both forms, so the page was corrected.
