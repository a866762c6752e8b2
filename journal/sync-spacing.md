# Syncs on a disk with a budget

**Problem.** At 5,000 writes a second for each log, a primary node holds copies of three logs, and syncs its journal for nearly every
commit of each. With its disk capped at 3,000 operations a second, write p99 was over 30 ms.

**How we knew the cause.** Uncapped, the disk's counters showed about 4,000 operations a second. The cap spends its budget in slices of
100 ms, so the disk ran freely, and then stalled for a third of each slice.

| Option | Result |
| --- | --- |
| Sync as soon as anything waits | The stalls above. |
| Always space the syncs that several logs share (6f0174b) | No stalls, but a disk with operations to spare paid 0.8 ms a write. |
| **Space them for 2 minutes after a sync that took 8 ms** (3857144) | Below. |
| A longer `log.commit_interval` | Not measured here. It would slow every log on every disk. |

Spaced syncs start `storage.sync_interval` apart, 800 µs, after a burst of 8. A lone log never waits, since it has nobody to share with.

Commit 2d61f3a, with the machine and command of [capped disks](results-one-machine.md#capped-disks): runs of 15 s, one pair for each
setting. `--set storage.sync_interval=0s` turns spacing off.

| Cap | Spacing | Write p50, ms | Write p99, ms | Worst log's lag, p99 ms | Writes a second on a primary disk |
| --- | --- | --- | --- | --- | --- |
| None | Off | 2.3 | 5.4 | 59 | 3,844 |
| None | **On** | 2.6 | 6.9 | 60 | 3,345 |
| 3,000 IOPS, 125 MiB/s | Off | 2.9, 3.0, 3.0 | 37, 33, 32 | 66, 62, 63 | 2,696, 2,701, 2,673 |
| 3,000 IOPS, 125 MiB/s | **On** | 2.8, 2.9, 2.9 | 7.3, 7.9, 11.8 | 73, 68, 63 | 2,508, 2,513, 2,493 |

**The price.** A node cannot tell a spent budget from any other stall. In the uncapped run the disks did fewer operations, so some
nodes were probably spacing, and p99 was 1.5 ms higher. That is one run of each. Lag did not improve, and may be a few ms worse.
