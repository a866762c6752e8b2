# One log of a billion rows

**Method.** 14 real `rs(10,4)` nodes as a primary with no peer, the default memory and `log.retention = "5s"`, on one ext4 disk. Three copies or a second site would not have fitted.
`harbor bench --workload accounts` opened 50 million accounts at a time, on three cores and with 8c7ad7a. Other work kept the machine's load at 40 to 90.

The fill took 41 minutes. Its longest write was 1.4 s, and the owner peaked at 920 MiB. The tables were 21.7 GB, the disks held 35 GB at most, and the nodes wrote 181 GB.
The local cache was 2.2 GB in 233 files.

`--workload simple-txns` then paid from accounts that no run had touched, on eight cores. Every answer was checked; the writes were not read back. Single runs of 6 to 15 s:

| Build | Page cache | Payments a second | Owner's reads of files for each | KB from the disk for each |
| --- | --- | ---: | ---: | ---: |
| 8c7ad7a, whose caches were warm | All | 5,100 | 26 | 2 |
| 4442e10, while merges lagged | All | 8,300 to 12,200 | 39 | 0 |
| The same | Dropped ten times a second | 3,000 | 69 | 125 |
| df9f063, settled | All | 17,700 | 23 | 0 |
| The same | The local cache, and no rows at first | 15,500 | 23 | 1 |
| The same | Dropped ten times a second | 4,100 | 45 | 95 |

A read that finds nothing cached is made twice. The owner took about 240 µs for a payment, against 100 at 30 million keys: it tries more runs, and searches longer lists. So the cost is not flat.

**A takeover with nothing cached**, and 2,500 payments a second from 2.5 s after the kill. Fetching one tail at a time took 21 s, and the longest payment 6.9 s. With eight at a time (4334f9c), a wider
window and a tree that had settled, the cache was full within 7 s, and the longest payment took 267 ms.

**The extrapolation** in [the manual of that time](results-before-0.5.0.md#a-full-log) adds two tiers of about 3.5 runs, of which a payment tries each 1.5 times. It takes it that page cache holds the filters of all but the two oldest tiers.
Filters are 2 bytes a row. A node keeps 128 files of the cache open, so a log of thousands of tables will also open one for most reads of the old tiers.
