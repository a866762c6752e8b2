# A node's many logs left their shared commits under load

**Found by** a model that counted the calls of nodes with ten logs each.

**Showed** Each primary node made 65 commits a second in its logs' own stripes, where 5 were due.

**Cause** After a commit that outlasted the tick, each log's batch counted as one with no company, so the rest were taken for lone clients. A lander with little memory also had no room for so many logs, and a short stall sent all of them to their own stripes.

**Fix** A batch does not count while another log is committing. A lander's room grows with its logs, and such nodes wait longer. See [many logs](../many-logs.md).

**Tests** `Committing.LogsThatStartTogetherAfterALongCommitKeepTheTick` and `ManyLogs.KeepToTheirStreamsWithLittleMemoryAndThroughAStall`.
