# A past read failed for an outage that had since been settled

**Found by** a model that tested history, before any release had it.

**Showed** `history get` of a key with a deadline, at a moment between a boot and `settle-outage`, still said that nothing had measured the outage.

**Cause** It judged the key by the gaps as that moment's term had recorded them.

**Fix** It takes their lengths from the log's last term. It does not if they were measured in one total with a later gap, which could expire the key too early.

**Test** `PastTimes.AKeyThatWasInDoubtAfterAnOutageIsJudgedOnceThatIsSettled`.
