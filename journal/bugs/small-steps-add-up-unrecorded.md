# Small steps of the clocks that added up to over a second were never followed

**Found by** a model that attacked the fixes of time.

**Showed** After two steps of 0.9 s, `TIME` stayed 0.9 s wrong, and a later `settle-outage` expired keys that much early. After two of 0.6 s, a restarted node kept another date than its fellows.

**Cause** A node follows the machines only within a second of the date in the settings. But a step was recorded there only if the machines were a second from the node's own date, which had followed the first step.

**Fix** The machines, and the peer, are compared with the settings.

**Test** `DatedDeadline.FollowsSmallStepsThatAddUpToALargeOne`.

**Later** The sum is believed after 30 s, like any large step, and not while a peer contradicts it. A node that restarted meanwhile had the settings' date, up to a second from its fellows'. Since 0.5.0 it copies the date along with the steady time. `DatedDeadline.IsNoEarlierOnANodeThatRestartsSoon...` was an expected failure before. If all nodes restart together, they all have the settings' date.
