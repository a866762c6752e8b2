# `accept-loss --empty` emptied a log that DR held, without `--force`

**Found by** a model that read the new guard, and then on real processes, in 2 of 2 runs. It was never released.

**Showed** A primary had lost new tables, which it could build again from an older checkpoint. That checkpoint had rotted too, unseen. `accept-loss --empty --yes` named no peer, dropped every key of the log, and exited with 0.

**Cause** The [guard](status-advises-emptying-a-log-that-dr-holds.md) weighed only the loss that was known at the start. `--empty` also covers what comes to light while the command runs.

**Fix** Beside a peer, `--empty` always needs `--force`.

**Test** `test_empty_needs_force_beside_a_peer_though_the_known_loss_costs_no_key`, which failed before.
