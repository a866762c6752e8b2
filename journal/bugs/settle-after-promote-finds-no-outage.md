# settle-outage straight after promote found no outage

**Found by** a model testing expiry.

**Showed** It exited with 0, and a second later the logs showed gaps.

**Cause** A log reported the gaps of its last entry, and a promoted one has its new gap only from its first heartbeat.

**Fix** A log also reports the gap that its next entry will record.

**Test** `Gap.IsShownAndSettledBeforeTheFirstEntryAfterAPromotion`.
