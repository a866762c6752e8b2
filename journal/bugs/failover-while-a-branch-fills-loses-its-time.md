# A failover while a branch fills makes its keys expire early

**Found by** a model's checked record of clients' requests. A key read nil on a branch 6 s before its deadline.

**Showed** A node was killed or paused just after it had opened a branch's log, during `branch create` or `export`. Both commands exited with 0.
That log's keys then expired early, by about the length of an old outage. Our test showed that a branch of the past needs no outage: its time jumped to the present.

**Cause** A branch's log gets its parent's term when it forks, and stands at position 0 until it is filled. An heir drops every term that begins after the log's end, and so dropped that one.
The log then took the site's steady time for its own, and knew of no outage.

**Fix** `DropTermsAfter` keeps the terms through a branch's fork.

**Test** `Branches.KeepTheirMomentsTimeIfTheirOwnerDiesAtAnyStep`, which fails at two steps without the fix. The tester's script now passes.
Two earlier tests killed owners at the same steps, but had no deadlines.

**Wrong guess** We first read the measuring of gaps, as the tester had. One line of logging showed a branch with no term at all.
