# Disks that forget more than the code bears

**Problem.** With two of three holders wiped and the third's copy cut in half, 494 of 1,000 acknowledged keys read nil, and `status` said "whole".
With 12 of 14 disks rolled back and started first, confirmed increments vanished although two intact holders existed. In both, m+1 holders lack a
stripe, which is also what a torn stripe looks like.

| Option | Verdict |
| --- | --- |
| Count an empty disk as no evidence | Catches the first case. But two wiped disks and a power cut, which is within the tolerance, then need an operator, and look the same. Not built. |
| Notice that a node's journal files are gone | Catches only that one way to damage a disk. Not built. |
| Pass marks round in pings | Fresh and free, but a site-wide restart forgets them, and that is when disks come back older. Not built. |
| **Hear every holder that is up, before dropping on m+1** | Alone, catches the second case if the intact holders run. Costs nothing when any holder ran throughout, which is every ordinary takeover. |
| **Let a block after a recorded end overrule it** | Alone, catches intact holders that start after a takeover below full width has recorded the end. |
| **A mark in the directory's pointer** | Alone, catches both cases, but for the last 200 ms. It is conditional on the epoch for free, and a rewind lowers it in the same write that moves the pointer. At most 50 etcd writes a second for a site, so 8 s apart for 400 logs. |
| **A mark in each directory edit** | Stops a log from ending below what its own tables hold. |
| **Ask the peers** | Alone, catches both cases up to the last shipped entry, even with etcd rolled back too. Only when no holder ran throughout, and for at most a second. |

All five are in 15cb2ee. The first case now waits with "it is lost after position 506, but etcd knows that 911 was committed".

**Accepting a loss** goes back to a checkpoint, since the tables may hold entries that the log has lost. Letting a standby take the entries again by itself
was considered. It would delete the short extents, and with `3x` an intact holder that starts later could have restored everything.
