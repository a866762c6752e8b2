# `status --check` passed on a standby that could not be read

**Found by** a model testing upkeep.

**Showed** Every read gave `CLUSTERDOWN`, while status said that the copy was current and the log served.

**Cause** Cause 8: a log counted as served once its takeover had ended, whether or not its state opened.

**Fix** A log whose state cannot be read is not open in `status`, `/readyz` or the metrics, and a cluster with an unreadable stripe is not current.

**Test** `ReportTest.StandbyThatCannotBeReadIsNotCurrent`.

**Wrong guesses** None.

**Cost** A log's status has one more field on the wire.
