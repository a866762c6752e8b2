# The manual's `peer add` with two addresses was refused

**Found by** a model following the steps of a deployment.

**Showed** The command exited 2, with `The following argument was not expected`.

**Cause** `--address` takes one address, and the manual gave it two.

**Fix** The manual repeats the option, for `peer set` too.

**Test** `test_the_manuals_peer_add_with_addresses_parses`, which failed before.

**Wrong guesses** None.

**Cost** None.
