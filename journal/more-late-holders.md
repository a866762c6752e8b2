# Committing a landing stream on 14 of 18 holders

**Problem.** A stripe waits for the 14th of its 16 holders, so three slow hosts among them delay it. [At full size](where-the-time-goes.md) a tenth of the hosts lost over a quarter of their time, and a holder's sync there took eight times as long at p90.
Every write waits for some stream on DR.

| In the model of [second copies](second-copies.md) | Exposure p50, p99 ms | Link bytes |
| --- | ---: | ---: |
| Hedges only, 16 holders | 51, 110 | 1.07x |
| 20 holders | 43, 98 | 1.03x |
| 20 holders, and landers on the calmest hosts | 35, 87 | 1.01x |
| Early copies over one bar, 16 holders | 45, 98 | 1.38x |
| **18 holders** | 39, 95 | 1.25x |
| 20 holders | 36, 92 | 1.24x |

**Built: 18.** It has about two thirds of the gain of 20, for half of the extra messages. It also needs no new format.
A stream's code is RS(6,8), and every reader since 0.4.1 works out how many holders may be late from the extent's own code, which allows four. Only the writer asked the site's code, which allows two.
Twenty would need a new rule in every reader, and so a level.

**The invariant** is unchanged: a stripe is committed only on k+m distinct synced blocks, and an heir drops it only if more lack it than may be late and may have forgotten it together.
With n holders, n-14 may be late, so n-9 must lack it. With four off, n-4 answer. So it is dropped with five blocks or fewer, and decodes from six, whatever n is.
A read's proof needs 14 vouchers, and an heir fences more than n-14, so those still meet.

`takeover.pml` had never been searched with a short code and late holders together. With `K=2 M=1 SHORT_CODE S=2` and one recoverer, no property fails in 492,883 states, and it must finish with m holders silent. `FEW_LACKING` and `ONE_ABSENT` still fail there.

**The cost** is an eighth more messages and bytes for a stream's commit, on sites of 18 nodes or more. A log's own extents keep 16.

**A changed check.** The simulator's monitor counted a stripe as synced only if at most two holders lacked it. That commit takes the number from the stripe's code, and still demands k+m blocks.

## Its own gain

On [simulated noisy hosts](overlapping-stripes.md), a landing on DR fell from 35 ms to 26, and its p99 from 89 to 60.

## Two tests that failed with it

It was taken out for a while, since the log opened where `Takeover.WaitsForAFifthHolderAndNamesIt` and `Takeover.ACommittedStripeThatLooksTornIsKeptForTheHoldersThatAreOff` expect it to wait.
Both let blocks reach only the first 14 holders of the log's own extent, and then strike those. A trace of their blocks showed why that had worked.

| Holders of a stream | Blocks of its stripe that passed | Where the write was committed |
| --- | --- | --- |
| 16 | 10 to 13 | In the log's own extent, after both streams had failed |
| 18 | 14, in one of the two streams | In that stream, which the test does not strike |

So the log was right to open. Both tests now ask for the log's own stripes, and assert what they did. `late_holders_test.cc` asks the same of a stream whose stripe four holders missed and four forgot: it is found with four more off, and awaited with five.
