# An added node took a removed node's name, and could not join

**Found by** a model testing the runbooks.

**Showed** After the highest-numbered node was removed, `nodes add` used its name for a node on another machine. That node exited at each start, and `recover` was refused.

**Cause** Names were counted from the file, but the cluster remembers each name's machine for good.

**Fix** `nodes add` skips every name that has a certificate in the TLS folder. `nodes remove` leaves those there, so this also covers nodes that 0.4.0 removed.

**Test** `test_it_takes_no_name_that_was_removed`.

**Cost** None.
