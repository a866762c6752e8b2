# Beside a lost extent, readable writes could not be exported

**Found by** a model testing `rejoin` with lost extents.

**Showed** An old primary had lost one extent of its log after the fork. `rejoin` failed there each time, and named no remedy. The only one,
`accept-loss`, goes back to before the loss, so it dropped the readable writes after it, which no export had. A lost table did the same to all of
the entries, if the log was trimmed past the fork.

**Cause** The export ended at its first error.

**Fix** It passes over a lost extent, syncs all the other writes, and only then fails and names `accept-loss`. Rows that cannot be compared no longer
keep the entries out. `promote --consistent` shares the first change. An extent that was lost before the fork needed none: `--reseed` works, and
otherwise the standby asks for `accept-loss` and catches up.

**Test** `tests/simulated/roles/rejoin_beside_loss_test.cc`.

**Wrong guesses** None.

**Cost** A field in `log.read`, which only the command line sends.
