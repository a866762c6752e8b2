# Reads that miss the cache, with nodes down

**Problem.** With 4 DR nodes down, random reads of data larger than the cache ran at 6,500 to 8,300 a second on 7 cores. That is the state
after a disaster. A small read of a lost block needs [up to 30 cells for each one](table-coding.md#layered-piggybacks), so we blamed the bytes.

**That was the smaller part.** A healthy miss already cost 270 to 390 µs of CPU, and half of the profile was the kernel, mostly waking threads. A read woke six:
the owner's loop, the holder's loop, a disk thread, both loops again, and the thread that had asked. A read of a lost block did that at ten holders.
Decoding was 2% and setting up its matrices 1.4%. Repair was not running.

**Method.** 4 + 18 nodes and the client on 7 cores of a shared machine (load average 12 to 55), 4 logs, and 1,000 `GET`s in flight for each log, with every
answer checked. Builds took turns on the same data and lost the same nodes. The figures are single runs of 4 s, which vary by about 15%.
[0.1.0's figures](results-workloads.md#reads) are from `bench/wide.py misses`.

## Fewer bytes, and fewer wake-ups

Each row adds to the one above. The first three had 8 million keys and `storage.memory=128MiB`; the rest had 16 million and 256 MiB.

| Option | Reads a second: healthy | 4 down | CPU µs a read, 4 down: all nodes | The owner's loop |
| --- | ---: | ---: | ---: | ---: |
| Before (861077b) | 14,300 | 6,500 | 865 | 324 |
| Each holder sends one weighted sum of its parts | 17,500 | 8,000 | 709 | 186 |
| The owner fetches blocks in waves | 23,500 | 7,500 | 700 | 222 |
| | | | | |
| Before | 21,000 | 8,300 | 702 | 247 |
| Sums and waves | 28,800 | 14,300 | 371 | 113 |
| **Holders read cached blocks in groups, on one thread** | 28,000, 30,300 | 19,300, 20,300 | 262, 257 | 101, 97 |
| Or else on their loop (dec03e3) | 38,500, 34,800 | 21,800, 22,800 | 230, 209 | 107, 96 |

**Sums.** Decoding is linear, so a holder can multiply its up to four parts by their factors and add them. The owner gets 10 to 13 cells for each one, whatever is
lost. Each holder checks the stored checksums of its cells, and the owner checks the writer's on the result. Sums fit only one plan, so once a holder is late
the reader goes back to fetching parts. Rebuilds do not use them: there a holder's one part goes into four outputs.

**Waves.** A probe of the cache already learned which block a lookup lacked, and threw that away. Now the blocks of many lookups are fetched together, and the
lookups are tried again. This replaced [a thread for each read](engine-reads.md), which remains for large values and for tables that are not yet open.
One to eight threads for the waves, and 128 to 512 blocks in flight, all gave 17,000 to 22,000 a second with 4 down.

**Not on the loop.** That was 10 to 25% faster. But opening a file can wait for the disk, and on recent kernels even a read that does not wait starts one. A slow disk
would then hold up the node's commits and pings. We reasoned this, and did not measure it.

**What failed.** Waves gained nothing with 4 down at 128 MiB. A node that small then gave freed pages back at once, and a fifth of the profile was faults and `madvise`.

## When the disks must be read

So far the holders had every block in the page cache. We then dropped the tables from it ten times a second.

| Option | Healthy | 4 down | Owner's peak, MiB |
| --- | --- | --- | --- |
| Before | 14,800 to 16,800, in six runs | 6,500 to 7,800 | 126 to 128 |
| 128 blocks in flight (1b356a9) | 19,000, 20,300, 20,800 | **4,300**, 7,000, 7,000 | 156 to 159 |
| **16 to 128, narrowed after a wave of 30 ms** | 20,800, 23,000, 21,000 | 8,000, 8,600, 8,000 | 132 to 133 |

Full waves waited about 70 ms on average, near the 100 ms after which a holder counts as late. The peak of memory suggests that many decodes were then fetched twice.
With cached blocks the narrowing cost about 9% when healthy, and gained as much with 4 down (two runs each).

So this case gained little. The holders still make up to 30 reads of their disks for one, and only another layout would change that:

| Not built | Against |
| --- | --- |
| Spread consecutive bytes over a copy's four parts, so that a small read wants whole stripes | A lost block would cost 4.75 to 10 bytes for each, but every healthy read would take four reads of the disk. |
| Interleave the parts on disk, 16 KiB at a time | One read of 56 KiB in place of three. Most helpers of a rebuild would make 32 reads in place of one. |
| Keep the other blocks that a decode could give | Random reads of data far larger than the cache would not come back to them. |

## Plans

A plan is solved for each pattern of loss, and 512 are kept. Our data had too few extents to overflow that, but a real log has thousands. Data parts now stay out of the elimination, and rows are
added with ISA-L. With every plan new, the CPU of a 16 KB read with 2 or 4 lost fell from 246 and 196 µs, as measured earlier, to 52. A read of a healthy block no longer needs a plan of its own for each pattern.

## The result

The builds took turns, three runs each with new data, at a load average of 50 to 100. The new one has other changes too, among them the allocator's settings.

| Pipelined reads, thousands a second | Before (861077b) | After (0d883a8) |
| --- | --- | --- |
| `misses`: primary | 30, 37, 33 | 52, 56, 59 |
| DR | 20, 22, 19 | 30, 36, 39 |
| DR, 1 down | 14, 17, 15 | 26, 44, 35 |
| DR, 4 down | 10.0, 9.5, 10.3 | 18, 25, 22 |
| `reads-4m`: DR, cold | 20, 21, 22 | 100, 87, 80 |
| DR, cold, 4 down | 8.1, 7.0, 9.1 | 27, 31, 33 |
| DR, cached | 247, 238, 239 | 234, 226, 261 |

In `misses` a DR node peaked at 132 to 139 MiB, against 136 to 137. Rebuilds of 40 to 50 MB read 4.6 to 4.9 bytes for each, against 4.5 to 4.7; the plans are the same, and so small a node has a chance mix of blocks.
They made 21 to 23 MB a CPU-second, against 18 to 24. In one run with a rebuild of all four nodes under way, reads ran at about 13,000 a second.

## Left alone

- **A lone read** gained nothing. On DR most of its cost is asking 14 holders whether the owner still is one. A successor may have fenced just one, so fewer will not do.
- **More read-ahead for scans**, 48 KiB at first in place of 8: `SCAN` with `COUNT 1000` went from 185,000 keys a second to 237,000 when healthy, and from 164,000 to 126,000 with 4 down. We dropped it.
- **One message for all of a wave's reads at a holder.** The owner's loop has no hot spot left: its time is spread over each call's coroutines, allocations and encryption.
