# A peer that was starting too was not heard

**Found by** a model that reviewed 0.4.0's design, and then shown in the simulator.

**Showed** A primary's disks lost a confirmed tail, and both sites started together. The primary served the short log, though its standby had the rest.
A model testing real processes found the opposite too: an earlier fix made a primary wait 5 s for a standby that could not answer.

**Cause** Only an open log answered. So each takeover waited a second for the other, and went on without it. The longer wait began as soon as any node had named the owner.

**Fix** A source answers as soon as its takeover has found the end. A standby's owner holds the question while its takeover makes headway, and refuses it at once otherwise.
The asker waits beyond a second only while that owner answers pings and holds the question. An ailing owner answers with what it has.
No write waits for a standby. So it gives a silent source 3 s, and 8 s while any of the source's nodes answers. All the logs of a node share those waits.

A primary still gives a silent standby one second, since writes must not wait on DR. That includes a standby whose log has no owner yet. The log then stops when that peer is heard.

**Test** `LostTail.APeerIsHeardThoughItStartsAtTheSameTime`, `ASourceIsHeardOverASlowLink` and `APrimaryGivesAnAilingStandbyOnlyASecond`, and `MUTE_HEIR` in `testkit/model/arrears.pml`.

**Wrong guesses** That both sides could answer early. A standby collects its landed entries only after it has asked, and those are the very tail in question.

**Cost** A standby that restarts whole while its source is gone opens 2 s later. A primary waits for a standby that is opening, for 8 s at most.
