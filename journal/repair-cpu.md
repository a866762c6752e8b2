# The CPU that a rebuild takes

**Problem.** The target is four times SeaweedFS's MB rebuilt per CPU-second. Harbor did 26 against 14 to 21, on rebuilds of 90 MB.

**Result: 2.8 times, a miss.** [The results](results-repair.md#cpu) have the figures and what they count. All figures here are MB per
CPU-second from `bench/repair.py`, for a node that restarts empty.

## A claim that was wrong

We first reported three times. That came from a busy machine, where SeaweedFS happened to run badly, and it did not hold on a quiet one.
The ratio also depends on the processor, and on the size, since a node's start is counted.

| Machine | Data | Harbor | SeaweedFS | Ratio |
| --- | --- | --- | --- | ---: |
| Shared, load average 7 to 33 (dcaddac) | 6 GB | 37 to 40 | 12 to 14 | 3 |
| **Quiet, EPYC family 25** (7ed0605) | 6 GB | 30 to 34 | 11, 17, 18 | 1.9 |
| The same | 1 GB | 24 to 27 | 16 to 17 | 1.6 |
| Shared, EPYC family 26, load average 12 to 55, a quarter of an hour apart (471aa12) | 6 GB | 50, 65, 64 | 19, 24, 22 | 2.9 |

Only the quiet machine's rows count. On the shared one, the same code gave 41 to 65 within an hour.

## First round: copies and commits

From 9ef6984 to dcaddac, which gained 8 to 30%. Rebuilds of about 350 MB on 6 cores, at a load average of 28 to 75. Differences under a tenth are noise.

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

## Second round: where the rest goes

A profile of all nodes at 471aa12, on the shared machine of family 26, during an eviction:

| Share | Of the CPU |
| ---: | --- |
| 25% | OpenSSL |
| 15% | The kernel's sending and receiving |
| 11% | Harbor's own code and the allocator, spread thinly over hundreds of functions |
| 9% | The disk's calls |
| 8% | Copying and zeroing |
| 8% | Page faults, and giving pages back |
| 6% | Decoding and checksums |

Load from other work hid every gain in plain before-and-after runs. So one build had a switch for each option, and one cluster
of 6 GB lost a node again and again with the switches changed in between. Each row is beside its own control; 10 cores.

| Option | Without | With | Rebuilds of each | Kept |
| --- | ---: | ---: | ---: | --- |
| **Two parts, 1 MiB, in each call to a helper while idle** (7ed0605) | 47 | 51 | 15 | Yes |
| Beyond that: new copies in pieces of 1 MiB too | 51 | 51 | 15 | No |
| Four parts in each call, both ways | 51 | 49 | 15 | No |
| Decoding each part as it comes (cb98b5d) | 51 | 52 | 15 | No |
| That, with a pool of buffers that need no zeroing (cb98b5d) | 51 | 52 | 15 | No |
| TLS bursts of 256 KiB, not 64 | 57.5 | 58.5 | 6 | No |
| For comparison, the 132 KiB pieces of a busy node, not 528 | 49 | 35.5 | 6 | Yes, [for lag](repair-window.md) |

These are medians; single rebuilds differed by 15% either way. On the quiet machine, alternating with 5ba797e, the winner took the median of
nine rebuilds from 31.1 to 31.7. That is within the old range of 29 to 33, so **the gain is unproven there**. It stays because it is a few
lines, and cost [no lag](repair-window.md#two-parts-a-call).

Decoding as parts come halved the page faults, but its passes over the output took back most of that. It must also read everything again
when a helper fails midway.

| Also tried, in separate runs | Without | With | Why not |
| --- | --- | --- | --- |
| Intel's vector AES, as an OpenSSL provider of our own (cbd46d5) | 50, 65, 64 | 73, 84, 84 | See below |
| Keeping freed pages for 10 s, not 1 | 80, 88, 83, 77 | 70, 90, 92, 75 | It helps only a second rebuild that follows at once |
| Huge pages | 70, 70, 69, 65 | 68, 67, 69, 65 | No gain |
| ChaCha20, in GB/s from `openssl speed` | 5.3 | 4.2 | Slower |

The last three had no commit. The two on pages ran on top of the provider.

**The largest gain was removed** (42dfa14). OpenSSL 3.0 encrypts 5.3 GB/s on that processor, and 3.6 does 21, with instructions that 3.0
does not use. The provider agreed with OpenSSL at every record length. But it was 200 lines of cryptographic glue, with detection and
fallbacks, for what a newer OpenSSL gives by itself. Nor would it have run on the quiet machine, which lacks AVX-512; OpenSSL 3.6 gave 33 to 34
there, against 30 to 31 just before.

## Third round: read less

The second round ended at 1.9 times. No one cost was large, and nearly all grew with the seven bytes moved for each one rebuilt. So we changed the code:
[layered piggybacks](table-coding.md#layered-piggybacks) move 4.75.

| Machine | Hitchhiker | Layered | SeaweedFS |
| --- | --- | --- | --- |
| Shared, 6 cores, load average 50 to 130; 81ccb11 and 6388ae9 in turn, nine rebuilds each | 36.6 (30.1 to 43.0) | 53.0 (44.5 to 57.4) | not run |
| Family 25, in separate runs (7ed0605, c5c346c) | 32 (30 to 34) | 43 (40 to 44) | 17, then 15.4 |

So the gain is 35 to 45%. At SeaweedFS's earlier 17, the ratio would be 2.5. With four nodes lost nothing was gained, as most extents then need ten blocks anyway.

## What is left

Four times would be 62, so another 30% of the CPU would have to go. A profile now has 17% in AES-GCM, about 10% in the rest of OpenSSL, 14% in sockets, 10% in page faults and
giving pages back, 9% in copying and zeroing, and 8% in decoding and checksums. The idle cluster's heartbeats take 0.3 cores meanwhile.

- Only a code that reads less would move fewer. Adding up partial results along a chain of helpers does not: each link would carry a whole
  copy, where most helpers now send half.
- Four of the copies are into and out of OpenSSL's buffers. The kernel here has no TLS of its own.
- Checking helpers' cells only after the result fails its checksum would save about 2%, and read everything again after damage. Not built.

**Wrong guesses:** that SeaweedFS would rebuild 8 to 11 here, as in the first baseline; that larger bursts would save much, which we tried
twice; and that page faults, being 8% of the profile, would give back 8% when they were gone.
