# A full standby is sent its refused batches again and again

**Found by** a model testing full disks.

**Showed** With one log and a backlog of 5 MB, the link carried 23 Mbit/s that the standby threw away.

**Cause** A probe did not tell that the sink was full, so each new conversation sent a window of batches, or of a seed's rows.

**Fix** A source that was refused for space says so in its probes, and sends nothing while the sink answers that it would refuse the same again.
Such a probe counts as a waiting source, for which a full standby trims. The link now carries 0.03 Mbit/s.

**Test** `FullStandby.IsNotSentTheEntriesThatItRefusedAgain` and `IsNotSentTheRowsThatItRefusedAgain`. Both failed before.

**Wrong guesses** None.

**Cost** One field in a probe, and one in its answer.
