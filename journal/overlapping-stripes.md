# A stream's commit on noisy hosts

**Problem.** [At full size](where-the-time-goes.md) a stripe's commit took 20 to 23 ms where one holder's sync took 2 to 3. Landers committed back to back, so a batch first waited for the commit before its own.

**Result.** Four changes together cut a simulated landing on DR from 35 ms to 19, and its p99 from 89 to 45. The overlapping of stripes, which was the most work, gains the least. It matters only where commits stay slow.

## How it was measured

`streams_bench SEED NOISE` runs 32 + 48 simulated nodes with 16 logs. Each host has stolen time, late packets and late syncs in proportion to its share, and the shares are spread as the fleet's were.
The delays were guessed from the fleet's tables, and gave its write p50 and its primary's landing to within about a third. **It charges nothing for CPU,** so messages are counted instead.

A *landing* runs from a call to a lander until that answers. DR's are shown less the link's 20 ms. Each cell has seeds 1 and 2. The builds had a switch for each change.

| Noise 100, in ms: p50; p99 | Write | Primary's landing | DR's landing | Calls to streams' holders a second: primary; DR |
| --- | --- | --- | --- | --- |
| Before | 49; 120 and 58; 137 | 22; 68 and 26; 86 | 37; 90 and 33; 87 | 500; 1,560 |
| Only [18 holders](more-late-holders.md) | 60; 148 and 61; 154 | 26; 90 and 27; 91 | 26; 60 and 26; 60 | 440; 2,130 |
| Only several calls to a holder | 68; 150 and 62; 146 | 29; 95 and 27; 85 | 30; 71 and 34; 84 | 430; 1,720 |
| Those calls, and overlaps after half a commit | 44; 105 and 51; 126 | 19; 68 and 24; 75 | 30; 69 and 27; 66 | 720; 2,620 |
| Only calm holders | 46; 110 and 46; 108 | 20; 65 and 19; 65 | 26; 66 and 27; 80 | 580; 2,000 |
| All but overlaps | 44; 103 and 42; 109 | 18; 64 and 18; 58 | 19; 45 and 18; 46 | 650; 3,060 |
| All, overlapping after half a commit | 38; 97 and 39; 96 | 16; 60 and 16; 54 | 18; 44 and 18; 42 | 870; 4,300 |
| **All, overlapping after 20 ms** (seed 1) | 44; 104 | 19; 60 | 19; 45 | 650; 3,130 |

The second row changes nothing on the primary, so 10 ms of a write's p50 is chance. Quicker commits also mean more of them, which is why DR's calls double without any overlap.
With DR overlapping after half a commit, taking out the several calls raised its landing from about 19; 44 to 23; 56.

| Noise 250, with the other three changes | Write | Primary's landing | DR's landing | Calls |
| --- | --- | --- | --- | --- |
| No overlaps | 85; 187 and 84; 168 | 38; 116 and 39; 100 | 35; 77 and 34; 81 | 330; 1,780 |
| **After 20 ms** | 73; 149 and 76; 158 | 34; 83 and 36; 96 | 30; 62 and 34; 67 | 410; 2,070 |
| After 10 ms (seed 1) | 69; 156 | 32; 92 | 32; 66 | 550; 2,980 |

With no noise, the primary's calls and times did not change.

Real processes ran `bench/stall_lag.py hosts` on a quiet machine of 32 cores, in three turns. They report no stolen time, so calm holders play no part, and commits there take a few ms.

| | 36edbf92 | With these changes |
| --- | --- | --- |
| Exposure p50; p99, ms | 26; 79, 24; 56, 26; 76 | 23; 49, 23; 39, 23; 43 |
| Write p50; p99, ms | 10.1; 52, 9.3; 50, 9.6; 51 | 9.7; 51, 10.8; 56, 10.4; 52 |
| DR's CPU a write, µs | 74, 74, 75 | 71, 78, 80 |

So exposure's p99 fell by two fifths, and writes gained nothing there. None of this has run on separate machines.

## Calm holders

A stream's new extent avoids the nodes whose noise in the load map is above the median node's. They are used if too few others are left.
It needs level 4 and no new format. A site with few machines has little choice, and the calmer half now takes the streams' traffic.

## Several calls to a holder

A holder had one call at a time, so one that was late for a block was later still for the next. A stream now sends it up to four. A holder takes appends only in order, and one that passes another is refused and sent again. It needs no level.

## Overlaps

**Invariant.** Stripes commit in order. A block proves that all stripes before it are committed, but for as many as its overlap. The records under way have at most 1 MiB together, since etcd may have to keep them.

| Where an heir learns what is in doubt | Verdict |
| --- | --- |
| A fixed window for all streams | Rejected by reasoning. A block would prove less even where nothing overlapped, so some losses beyond m disks would go unseen. |
| A mark in the payload | Rejected. It can be read only if the stripe decodes, and a torn one does not. |
| Two open extents, with one stripe each | Not built. It doubles the spares, rolls and searches. |
| **Four bits of each block's header** | A stripe that is sent alone has the same bytes as before, and 0.4.1 refuses any other. |

An heir treats the last stripe and those that it overlaps as one. It writes them again as one stripe, or keeps them all in etcd and completes them.

`takeover.pml` with `DEPTH=2` or `3` holds in six searches, of up to 380,059 states. `ANY_BLOCK_PROVES`, `REWRITE_ONE` and `DOUBT_ONE` fail. The search with a spare was stopped unfinished, so only `AllGoToTheSpareIfTheirExtentFails` and the random seeds cover that.

## What failed

- **Overlapping after half the usual commit.** Beside the other changes it gained DR 1 ms for 40% more calls. It also raised a primary's messages on the link above those of shipping in rounds, which `FollowsCommitsThatOutlastARound` caught. A fixed 20 ms replaced it.
- **Withholding all overlapped stripes below full width.** A `3x` standby would have withheld entries that it had confirmed. The heir now raises its mark past those that are safe.
- **A stripe behind one that was fenced** broke an assertion, in 2 of 200 seeds.

**Wrong guess:** that the wait for the commit before was the main cost. Choosing and outnumbering the slow holders gained more, and shortened that wait too.

## Not built

A `3x` stream commits on 5 of 6, so it has slack for one holder. Each more would cost a whole copy.

A primary still sends 12.5 bytes of blocks for each that is written: 6.3 to the stream, and 6.2 to the log's own stripes. These two ways were only reasoned about.

| Way | Bytes | What it needs |
| --- | --- | --- |
| Store landed entries as a sealed extent of three copies, and then name it in the directory | 9.3 | An extent for each store, so three to twelve times the segments that a long log has now. A second author of rolls, and a model. |
| RS(3,4) on 7 of 9 holders for a `3x` site's streams | 9.2, or 6 with both | Placement, failure domains and repair assume the site's width. A site's last node could no longer read the stream. |
