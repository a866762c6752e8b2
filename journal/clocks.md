# Where a log's time comes from

## The problem

On a12d0b9 an entry's time was the larger of its owner's clock and the last entry's. One node's clock was set a day ahead
for 3 s, with a preloaded `clock_gettime`. The log's time then stood still for a day, through restarts: `EXAT` keys vanished,
`PX` keys stayed, trimming stopped, `promote --consistent` dropped every later write, and lag read 1 ms with the link cut.
The simulator drew clock jumps already, but checked only that an expired key stays expired, which held.

## Options

None was measured: they differ in what they get wrong, not in cost.

| Option | Why not |
| --- | --- |
| Each node runs on monotonic time from its start | A node that starts with a wrong clock spoils its logs as before. |
| The median of the nodes' clocks | A site shares its time server, so its clocks go wrong together. |
| Let entry times go back after a correction | Compaction has dropped expired rows on some copies and not others, so the copies would differ, and locks would come back. |
| Believe a step of most clocks, and move the logs' time with it | A step ahead expires keys, which no correction undoes. Nodes would also believe it at different moments, so a handoff could move a log twice. |
| **Separate steady time from the date** | Chosen. |

Steady time is monotonic time that the nodes agree on. Deadlines, lag, retention and the consistent cut use it. The date is
steady time plus one number in the settings, and is used only to translate what clients and operators say and see. So believing
a wrong step costs little, and the evidence asked for can be simple: a majority, some time, and the other site.

Each term records its lead over steady time. That repairs a log that is already ahead, with no rewriting: its time runs on from
where it is, and dates are translated by the lead. A standby gets the lead with the term.

## What each part gains

| Part | Without it |
| --- | --- |
| Taking the time from running nodes | One restart with a wrong clock spoils logs. |
| The `clock` file | A site whose processes restart while its clocks are ahead expires its keys. |
| The term's lead | Logs spoiled by a12d0b9, or by a boot with wrong clocks, stand still. |
| Times in receipts | A standby that booted with wrong clocks misjudges its staleness, and expires keys when promoted. |

It costs four small calls a second from each node.

## What remains

If every machine of a site boots with most clocks ahead, nothing tells that from a long outage, and keys expire early by the
error. Asking the other site first would make writes wait on DR.

In a log that a12d0b9 left ahead, a deadline set by a span cannot be told from one set by a date. All keep the time that
`TTL` showed for them at the upgrade.

A primary below full width answers with an error for an expired key, not nil. It cannot commit that the time has come, so
after such a boot with clocks behind the key could come back.

Steady time goes back when a site boots with its clocks behind. Until every log has shipped once after that, `promote --consistent`
compares times from both sides of the boot, and goes back too far or refuses. No test covers that.

`ExpiryStories.WithAnyJumps` fails at seed 3192, where the primary boots ahead and is lost, and the promoted site's date then steps ahead too. Keys expire early by
the primary's error. No peer that was not ahead answered it, so the guarantees allow that, but the stories do not excuse it.

## A wrong guess

Expired keys were thought to show only on logs taken over for reads. The reproduction then still served 20 of 40: where the owner
survives, its heartbeat never commits, and reads shared that commit's time. They now do so for at most a second.
