# settle-outage believed a date that every machine denied

**Found by** a model testing expiry.

**Showed** A site booted two hours ahead, and its clocks were corrected. `settle-outage --yes` then counted two hours, and `SET NX` succeeded twice.

**Cause** The cluster's date follows the machines only after 30 s, or never while a peer denies the step. The verb used it meanwhile.

**Fix** Settling by dates is refused while most machines, or the owner's own, deny the date.

**Test** `Gap.IsNotSettledByADateThatTheMachinesDeny`.
