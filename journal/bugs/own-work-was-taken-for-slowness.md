# A node's own work was taken for slowness

**Found by** models testing many paying clients, container limits and overload.

**Showed** A busy owner blamed its disk, and its log moved every 6 s. Nodes under equal CPU quotas, or equally robbed of CPU, were shunned in turn. Nothing was lost.

**Cause** A node's delays were compared with those of fellows that had other work, and nothing remembered that a move had not helped. The speed check took a run of bad luck for a slow machine.

**Fix** [Each fellow is judged with this node's work](../moves-must-help.md), a former owner tells its heir how late it was, and the speed check takes more rounds where fellows lose time too.

**Test** `Symptoms.*`, `PrecedentTest.*`, `SpeedCheck.*` and `Health.ALogThatSlowsWhoeverOwnsItIsNotChased`. The last one, and the test of stolen time, fail with their part of the fix taken out.

**Wrong guesses** That a slow disk caused the shunning in overloads.

**Cost** A node that turns slow just as it inherits from a slow one may keep its logs for 2 minutes.
