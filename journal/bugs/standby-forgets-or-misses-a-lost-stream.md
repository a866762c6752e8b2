# A standby's log could miss its stream's loss in three ways

**Found by** a model, while it wrote `lost_stream.pml`, and then provoked in the simulator.

**Showed** The source kept its watermark if one stream was lost and the other silent, or if both were lost below full width. And after `accept-loss` and a restart of both landers, the old grant opened again, so batches could be confirmed beyond a gap.

**Cause** An owner heeded a stream's error only if all gave one. One that served only reads never asked. And only landers' memories said that a grant was void.

**Fix** One rule replaces those: any stream's error voids the grant, and so does a recorded loss that is later than the grant. For that, a standby's grant keeps its streams' epochs, as an own grant does.

**Test** `Landing.AWatermarkEndsWhenOneStreamHasLostDataAndTheOtherIsSilent`, `Landing.AWatermarkEndsWhenStreamsLoseDataBelowFullWidth` and `Landing.AGrantEndsThoughEveryLanderThatKnewOfALossHasRestarted`, which all failed before.
