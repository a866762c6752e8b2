# etcd grew for as long as its members kept restarting

**Found by** a model that tested 0.4.1 under faults for 27 minutes.

**Showed** DR's etcd grew by 25 KiB a second throughout, to 38 MiB. The primary's stayed at 19.

**Cause** Marks and pointers are rewritten all the time, and etcd keeps their past until it compacts. It was told to keep 10 minutes. A member then compacts first when it has run for 10 minutes, and every 10 after that.
So the file grows for 20 minutes at best. If each leader is restarted sooner than 10, it grows for ever. That run killed members every few minutes.

We confirmed it on one member of 3.4.23, with the times divided by 30, and 300 KB of writes a second. That run itself was not repeated.

| It keeps | It is killed | MB, every 20 s |
| --- | --- | --- |
| 20 s | Never | 6.0, 12.2, 12.9, 13.3, 13.3, 13.3 |
| 20 s | Every 15 s | 6.0, 12.1, 18.3, 24.3, 30.4, 36.6 |
| 4 s | Never | 2.8, 3.0, 3.1, 3.2, 3.2, 3.2 |
| 4 s | Every 15 s | 3.8, 4.0, 4.0, 4.0, 4.0, 4.0 |

**Fix** It keeps 2 minutes. Nothing needs more: a watch that has been away for 10 s reads the whole view again, and a second member is asked about a revision within seconds.
A site whose leaders never last 2 minutes still grows, until one does. A node could order the compactions instead, but that needs a new call in every store, and was not built.

**Test** `test_etcd_drops_its_past_within_minutes_of_a_start`.
