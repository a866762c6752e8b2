# `peer add` was refused on a standby that had missed a switchover

**Found by** a model testing changes of role.

**Showed** A third site to which nobody shipped could add neither the old primary nor the new one. The error said that the news would depose its primary.

**Cause** The check took any later reign at the peer for news to that primary, though it had handed over itself.

**Fix** A standby first asks the primary that it follows. If that already knows of the reign, nobody is deposed. If it is silent, the refusal stands.

**Test** `TwoStandbys.OneThatMissedASwitchoverMayAddTheNewPrimary`, and the refusal that must stay in the test after it.

**Cost** None.
