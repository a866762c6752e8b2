# One window, and one budget of copies, for each node and peer

**Problem.** After one cut, a link with room to spare recovered slowly or never.

| On 0.4.1 | Result |
| --- | --- |
| 64 logs on 3 to 5 Mbit/s, with 30 to 50% to spare, cut for 8 to 10 s | No recovery in 3 of 3 runs. The link stayed full, at up to 292 bytes for each entry gained, against 53 to 85 before. With 4 logs it recovered. |
| 5 logs on real TCP, with 27% to spare, cut for 2 s | Current after 18 to over 24 s, where the link needs 7.4. An extra 2 to 6 MB crossed. |

**Cause.** Each log began again with 512 KiB of its own, which together was many seconds of the link. Late batches went to a second lander and then to the sink. Only the second copy had a budget, which counted batches, and each log had its own.

## What was built

- **`LinkWindow`** is the former rule of [delay](shipping-window.md), run once for a node and peer. It knows nothing of logs, so a lander can hold a share too.
  A sender may use what the others leave, and always an equal part. A queue for the window was not built, since one stuck sink would then hold up all of a node's logs.
- **A log stops sending** while its oldest batch is a second later than the link's usual trip. Its own window used to do that for a slow sink.
- **`CopyBudget`** counts bytes. Copies may come to a quarter of a second of what is confirmed, and then to 5% of it. The copy for the sink pays too, unless the first has failed, and is dropped if the batch lands meanwhile.
- **No batch is late** while it is no later than the link's recent receipts.

## Steps, in the simulator

Seconds until the worst lag is low again, in `tight_link_test.cc`. One run each, as the simulator is exact. The first two columns wait for a lag under 0.5 s, and the last for 1 s.

| Case | The link needs | Before | Window and budget | And the three below |
| --- | --- | --- | --- | --- |
| 64 logs, 480 kB/s, cut for 10 s | 20 | Over 60, with 1.37 copies of each value | 24.0, with 1.06 | 23.8 |
| 16 logs, 90 kB/s, cut for 10 s | 20 | Over 60, with 1.41 | 28.9, with 1.07 | 28.8 |
| 5 logs, 27% spare, cut for 2 s | 7.4 | 16.9, with 1.14 | 15.2, with 1.05 | 1.2 to resume, and then 12.7 |
| The link halves for 6 s | 3.4 | Over 30 | About 15 | 4.8 |

1. A window that is not used is cut to what is used once receipts are 400 ms late. It used to shrink from 8 MiB for many seconds with no effect. This made the gain in the last row.
2. After an outage the window begins small. 32 KiB cost a quick link 0.3 s, so it is 64 KiB.
3. A [detour](detours.md) needs its relay to answer a second time. A burst between the two calls had made a full link look broken.

## Wrong guesses

- That copies explain the short cut. They were the smaller part. With 27% to spare, each second before shipping resumes costs nearly four more, and a call that the cut has caught waits for its timeout or for TCP.
- That the log's limit of a second could go by the round trip of its questions. That is forgotten after 5 s with no question, and at 700 ms each way the limit then added 400 ms of lag.

## A test that rested on the waste

`UnevenCatchUp.KeepsWhatAConsistentPromotionNeeds` started its second log 80 s late, which was 7 s after the first had made the disks tight. Three needless timeouts had cost the first log 16 s.
Without them, 80 s made the second log count as stuck, which is a known limit. The test now starts it 64 s late, and asserts that the first is being held back by then.

## Left

- The link of 90 kB/s takes 1.4 times what its values need. Each log's heartbeats and questions are a large part of it.
- Nodes share a full link evenly, whatever they lag. The worst log therefore gains little until the others have caught up.
- Seeds keep their own window.
