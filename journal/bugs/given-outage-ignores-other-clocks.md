# `settle-outage --outage` ignored the clocks that denied it

**Found by** a model that [reviewed the argument](../proofs-0.4.1.md) of [an earlier fix](too-long-a-settled-outage.md).

**Showed** A site booted ten hours ahead, beside a right peer that had booted too. `--yes` was refused with the advice to give `--outage`. Then `--outage 9h --yes` passed, and a lease of an hour was gone.

**Cause** A given length was compared only with the site's own date.

**Fix** It is compared with the earliest of that date, most of the machines' clocks and the peers' clocks. The verb takes those from the readings that `status` uses, so no message changed.

**Wrong guesses** A reading had only the peer that was heard last, so an attacking model hid a right peer behind a wrong one. It now has the earliest; only that model's script shows this. And the test's two sites shared one file of skew, so it failed in four of six runs.

**Test** `test_a_length_that_a_peers_clocks_deny_needs_force` and `test_a_length_that_the_machines_clocks_deny_needs_force`.

**Cost** If a peer's clocks are behind, a right length needs `--force`.
