# The CPU that a rebuild takes

**Problem.** The target is four times SeaweedFS's MB rebuilt per CPU-second. Harbor did 26 against 14 to 21, on rebuilds of 90 MB.
Restarting a node with nothing to rebuild costs the cluster 0.35 CPU-seconds and 0.6 s, so that size also measured the start.

**Result: 1.6 times, a miss.** On a quiet machine Harbor rebuilt 29 MB a CPU-second, and SeaweedFS 17 to 20. We first reported
three times, from the figures below, and that was wrong: the machine was busy with other work.

All that follows is `bench/repair.py`, on a shared machine. Each cell is the range of three
rebuilds of one node that restarted empty. "Before" is commit 9ef6984 and "after" is dcaddac.

| Data, cores, load average | Before | After | SeaweedFS | MB/s before | After |
| --- | --- | --- | --- | --- | --- |
| 2 GB, 6, 25 to 64 | 30 to 34 | 35 to 39 | 11 to 21 | 46 to 77 | 108 to 121 |
| 6 GB, 6, 35 to 70 | 34 to 38 | 44 to 50 | not run | 104 to 111 | 190 to 202 |
| 6 GB, 20, 7 to 33 | 35 to 36 | 37 to 40 | 12 to 14 | 120 to 124 | 266 to 272 |
| The same, one node evicted, once | 34 | 41 | | 291 | 244 |

So most of the apparent step from 1.4 to 3 times came from measuring more data, on which Harbor did better and SeaweedFS worse.
The code gained 8 to 30%, after giving some back for speed and lag.

## Steps

Rebuilds of about 350 MB on 6 cores, at a load average of 28 to 75. Differences under a tenth are noise.

| Change | MB per CPU-second | Kept |
| --- | --- | --- |
| A read's reply travels unpacked, and is decoded where it lands (88d176e). On 120 MB this took 33 to 34 up to 37 to 42. | 42 to 45 | Yes |
| Finished rebuilds wait up to 200 ms and share a directory commit, which costs 14 syncs (9b4c935) | 48 to 53 | Yes |
| jemalloc keeps the loop's free runs of 8 MiB. Faults on receiving halved in a profile. | 48 to 54 | Yes |
| A write of 63 KiB, which with its headers makes one packet and not two (f85945a) | 54 to 56 | Yes |
| Bursts of 127 KiB, or 254 KiB | 51 to 56; 48 to 56 | No: commits wait longer behind them |
| Decoding 33 or 65 rows at a time, to stay in the cache. This failed once before, too. | 44 to 47; 47 to 50 | No |
| One extent at a time | 43 to 47, at 55 MB/s | No |
| Dropping a new copy from the page cache | Writes took the same 7% | No |
| Helpers decode for a node that is refilled (9b4c935) | 43 to 49, at 193 to 220 MB/s, not 137 to 150 | Yes |
| Windows and pieces, for lag (`repair-window.md`), at a load average of about 110 | 39 to 43 | Yes |

A refill was bound by the empty node's one thread, which took in seven bytes for each one rebuilt. On separate machines its link would
bind first. A helper that decodes reads its own share locally and sends one copy instead, so the network carries about the same. It costs
CPU, since 17 nodes now connect to each other and fault in buffers. We took the speed.

What bounds these rebuilds now is the budget's start. By arithmetic, 32 MiB/s a node, growing by half every 200 ms, needs 1.3 s to
allow the 3.3 GB that they read. Four at once wrote 736 MB/s, so it is not the disk.

## What is left

In a profile of the last row: AES 16%, the kernel's sending and receiving 17%, copying 12%, page faults and their cleanup 9%,
zeroing buffers 3%, decoding and checksums 5%, and the disk's calls 7%. Nothing else is over 7%.

- Four of the copies are into and out of OpenSSL's buffers. The kernel here has no TLS of its own.
- OpenSSL 3.0 encrypts 4.5 GB/s on this processor and 3.6 does 10.7. Under 3.6 the row with 20 cores gave 45 to 50. We ship Debian 12's.
- Checking helpers' cells only after the result fails its checksum would save about 1.5%, and read everything again after damage. Not built.
- Adding up partial results along a chain of helpers moves no fewer bytes. Each link would carry a whole copy, where most helpers now send half.

**Wrong guesses:** that SeaweedFS would rebuild 8 to 11 MB a CPU-second here, as in the first baseline; that it would improve with more data;
and that larger bursts would save much, when the cost is in touching cold memory rather than in the calls.
