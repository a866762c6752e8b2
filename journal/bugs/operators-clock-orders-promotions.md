# An operator's fast clock made an earlier promotion depose a later one

**Found by** a model testing the changes of role.

**Showed** A `switchover` ran on a machine that was 10 minutes fast. A third cluster, promoted later, was deposed with its acknowledged writes.

**Cause** A reign was stamped by the command's own clock.

**Fix** It is stamped with the date that the cluster's nodes agree on, which a log's description now carries.

**Test** `Promote.IsDatedByItsClusterAndNotByTheOperatorsMachine`.

**Wrong guesses** None.

**Cost** One more field on the wire.
