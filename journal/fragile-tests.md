# Directed tests that depend on their one seed

**Problem.** Two full runs on a day of many changes each failed three or four directed simulations, and no two were the same. Every `Scenario` has seed 1, so any new message or random draw gives each test another timing.
Some passed again a few commits later with nothing mended. So I ran those of the second run on 40 or 60 seeds, to tell a test's wrong premise from a product's fault.

| Test | Cause | Change | Seeds that fail, before and after |
| --- | --- | --- | --- |
| `TornStripe.IsDroppedOrElse…` | It expected ten blocks to be needed of a stream's stripe, which six decode. | It asks which was torn. | Not counted |
| `KilledRecover.IsFinished…` | It polled so seldom that the command could end first. | It stops at the event. | Not counted |
| `ScrubOfASite.MakesUp…` | Forty writes do not always fill fifteen extents. | It writes on until they do. | Not counted |
| `DamagedHolders.NeverShorten…` | If the writes had landed in a stream, the log could rightly open. | Then it must open whole. | 15 of 40; 0 of 60 |
| `SteadyClock.OrdersDependentWrites…` | The owner that it slowed could be the ruler, which asks nobody. | It slows one that follows. | 8 of 40; 0 of 40 |
| `PlainWait.RestsOnNoLogsReceipt…` | A [detour](detours.md) now gets the cut-off owner a true receipt. | It cuts the detour too. | Not counted; 0 of 40 |
| `OneSaturatedDisk.ShunsNoNode` | [A fault of the product.](bugs/overload-on-one-saturated-disk.md) | The test is unchanged. | 4 of 40; 1 of 60 |

Two seeds failed as well. Seed 311 showed [a bug of rings](bugs/last-site-of-a-ring-loses-a-replaced-primary.md). In seed 337 the simulated operator added a node to the rack into which another was still moving, which is now rightly refused. It no longer does.

Other models checked the six changes to directed tests, by reading. One found that `DamagedHolders` had become weaker, so its run without landing keeps the old demand. That mend, and the one for seed 337, had no such check.

**A wrong guess.** For `SteadyClock`, I first slowed whichever owner asked for the time first. That failed 18 of 40, probably since the other owner then followed the slowed one.

**What follows.** More such tests must remain, so a change to timing needs all of `make test-simulated` before it lands. Running every directed test on many seeds would find them at once, and perhaps more faults of the product. That was not done.

## A limit that few seeds met

`Branches.OneThatIsWrittenUntilItIsFull…` failed once heirs [kept a second door](bugs/cold-heir-has-no-lander.md), which it never uses. Without that change, its longest wait passed 500 ms on 21 of 24 seeds.
It writes faster than a sink on its tiny disks is paced, and one pause may be a second. Writing more slowly met the limit on 16 of 16 seeds, but so did a planted branch that is never dropped.
So it now demands 500 ms of the slower load, and of the flood a mean wait under 125 ms and none of a second. That mean is 82 to 99 ms on 16 seeds, and 162 to 189 on eight with the planted fault. **The flood's longest wait has a looser limit than before.**
