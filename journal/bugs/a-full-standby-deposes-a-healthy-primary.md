# A full standby deposes a healthy primary without `--force`

**Found by** a model reading the shipper, to stop it [repeating refused batches](a-full-standby-is-sent-refused-batches-again.md).

**Showed** On a full standby, nine of ten dry runs saw no healthy primary. In simulation, `promote` deposed it, and left its backlog behind.

**Cause** A primary counted as shipping only while batches were in flight, or while it had a watermark and no problem.

**Fix** It also counts while it waits for room there, and while it seeds.

**Test** `FullStandby.IsNotPromotedBesideAHealthyPrimary`, which failed before.

**Wrong guesses** None.

**Cost** None.
