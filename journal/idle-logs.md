# What an idle log costs

**Problem.** 256 idle logs took about two cores and wrote 13 MiB/s. Each commits a heartbeat every second, on 3 + 14 disks, at a moment of its own. So hardly any two shared a sync,
a packet or a wake-up, and a heartbeat of a few bytes cost each disk a page.

Heartbeats cannot simply stop: a standby's age, expiry and the time through which all logs are complete all go by them. So we put them on ticks of the wall clock, which all nodes share.

One run each on 7 cores of a shared machine (load average 17 to 26), with 4 + 18 nodes. The last columns are of 1,000 writes a second to one log among the idle ones.

| Ticks a second (fcbffba) | CPU, % of a core | Disk writes, MiB/s | Write p50 / p99, ms | Lag p99, ms |
| --- | ---: | ---: | ---: | ---: |
| None, as before | 244 | 13.2 | 9.0 / 32 | 91 |
| 16 | 188 | 5.3 | 7.0 / 31 | 92 |
| **4** | 128 | 1.6 | 4.2 / 29 | 85 |
| 1 | 144 | 1.0 | 8.8 / 75 | 233 |
| **4, and periodic checks on ticks too** | 117 | 1.7 | 5.6 / 26 | 91 |

**Wrong guess:** that one tick would be best. Its burst of 4,352 appends held up the busy log, and saved no CPU.

Each log also woke its node about 20 times a second, to check its holders and its link. Those checks now share ticks of the node's own clock. That gain is within the noise of one run.

What remains is mostly 17 messages for each heartbeat. One message for all of a node's logs would need [logs that share holders](sharing-commits.md).
