# `switchover` handed over to a site that could not ship back

**Found by** a model testing the operator's tools.

**Showed** DR could not open connections to the primary. `switchover` exited 0, no wait confirmed afterwards, and the switch back failed.

**Cause** Only `rejoin` and a repeated `switchover` checked that direction.

**Fix** It is checked before writes are paused.

**Test** `Switchover.IsRefusedIfTheHeirCannotShipBack`, which failed before.

**Wrong guesses** None.

**Cost** A few round trips before the pause.
