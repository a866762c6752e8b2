# Checking commits through streams

[Shared commits](shared-commits.md) moved the point at which a client's write is safe. A model that did not write them read the design, the Spin model and the code, and gave the simulator its faults.

## The problem

The simulator required that an acknowledged entry be in some stripe that a quorum had synced. With streams that is too little: a stripe is worth nothing if no directory names its stream, or once the stream is trimmed.
And about 90 directed tests failed with streams on, while others passed only because their faults no longer hit the stripe that mattered.

## The options for the directed tests

| Option | Outcome |
| --- | --- |
| Mend those that fail | Not enough, since it misses the tests that pass for no reason. |
| Make `Holders` follow the stream | Rejected. The log's own extents, which large batches and every fallback use, would have gone untried. |
| Run the groups twice, once with every batch in the log's own stripes | Chosen, for six groups. Tests that tear or count the log's own stripes run only that way, and streams have tests of their own. |

## Planted bugs

Each was planted alone, and met the new directed tests and up to 600 seeds. All are in `testkit/plant_bugs.py`. Seeds [now catch](#a-story-for-the-four-that-seeds-missed) the last four too.

| Bug | First seed | Directed tests |
| --- | ---: | --- |
| A batch frees what its owner has only in memory | 2 | Caught |
| A grant ends before its entries are stored | 2 | Caught |
| An heir goes on once one stream has answered | 39 | Caught |
| A receipt counts after its grant has begun to end | 39 | Missed |
| A lander confirms a commit that ends after the grant was closed | 5 | Missed at first |
| An heir does not close the grant | Missed at first, and then 419 | Missed at first |
| An owner opens its grant at a new lander without a proof | Missed | Missed twice, and then caught on `rs(10,4)` |
| An heir collects batches of any grant | Missed | Missed at first, and then caught on `rs(10,4)` |
| An heir ignores that a stream lost data | Missed | Caught |
| An heir ignores that nobody vouched for a stream's end | Missed | Caught |

The first four fell to the new check, which follows each promised entry through grants and trims, and needs no takeover to go wrong.

Three directed tests had been written for exactly the bugs that they missed, and passed with them.
The heir's own next grant closed the old one within milliseconds. A delayed receipt came after the owner had stopped waiting. A stranded owner soon noticed that it lacked nodes, and never tried to open its grant.
And a late batch of one entry was always covered by the heir's first write. The tests now hold those windows open.

## A story for the four that seeds missed

Each of the four needs several faults in one order, and independent strikes seldom draw that. Two also need a loss beyond tolerance, and an operator who accepts it for the stream alone. No seed had that operator.
More kinds of strike would have changed every seed's story. So one seed in nine now tells a second story, `StreamStory`, after its first.
It is closer to a directed test than the others are, and its author knew the bugs. The plan, the steps, their order and their timing are drawn, and the usual checks judge it.

| Bug | The fault that seeds lacked | A seed that fails |
| --- | --- | ---: |
| An owner opens its grant without a proof | A stream gets a new lander in the same process, and a late reminder reaches the deposed owner. | 49 |
| An heir collects batches of any grant | A burst of writes meets the heir's first collection, while streams commit slowly. Then the heir and the landers restart. | 103 |
| An heir ignores that a stream lost data | Every copy of a stream's open extent is lost, and the operator accepts that. | 13 |
| An heir ignores that nobody vouched | A stream's holders go back in time, in a site so large that the log has other holders. | 202 |

The story also catches an heir that does not close the grant at seed 49. The edits for the four had not been kept, so they were written again from their descriptions.

We first restarted the landers, and 80 stories missed the first bug. An owner that hears no views calls only the processes that it knows, so it never reached the new ones.
Without a planted bug, 1,500 of these stories passed.

## What it found

- By reading, before the code was switched on: a read-only heir dropped acknowledged entries that followed a stripe which it could not prove and the stream had freed. And a takeover that stored two stripes would have made `recover` report missed writes.
- By reading, and then by a test: [a disk that knows more of a stream stops no log](bugs/late-blocks-of-a-stream-stop-no-log.md).
- By the old tests: [a log that waited for its streams was not vetted](bugs/log-that-awaits-its-streams-is-not-vetted.md), a listing refused sure entries that shared a stored run with an unsure one, and [two waits](bugs/streams-add-two-waits.md) that stay open.
- By seeds: nothing in the product. Of 8,500 new ones, two failed by the simulator's own mistakes: a foreign disk in a node that had never joined (711276), and a check that read a cut-off node in place of its twin (713133).
- Missed by all of these, and found by a tester: [one cut pair of nodes kept a log closed](bugs/heir-waits-for-a-lander-that-it-cannot-reach.md). Seeds demand progress only once every cut has healed.

I also reported that `recover` would never create a named stream of which nothing is left. That was wrong: it already puts such a stream in doubt.

## Models for the rules that came later

Four rules were added as fixes, with no model. Each got a small model of its own, since adding them to `landing.pml` would have multiplied a search that must already be split.
Two of them promise that news arrives, which is no plain invariant. So the faults end at some step, and the model checks the state in which nobody has anything left to do.

| Model | States | Weakened rules | Of those, what the code did |
| --- | ---: | ---: | --- |
| `lost_stream.pml` | 311,240 | 6 | [Three](bugs/standby-forgets-or-misses-a-lost-stream.md) |
| `recovered_streams.pml` | 344 | 6 | [Two](bugs/recovered-log-outruns-its-stream.md) |
| `marks.pml` | 2,214 | 6 | None |
| `own_grant.pml` with a third lander | 102,778 | 1 more | [That one](bugs/loss-accepted-below-full-width-is-forgotten.md) |

The faults were seen while the invariants were being worded, and Spin confirmed them afterwards.

One invariant was too strong at first: that a source's watermark covers nothing lost whenever the log has an owner. Spin refuted it.
A source that hears nothing until after `accept-loss` keeps its old watermark until the standby answers a probe again. It confirms nothing new meanwhile, so the invariant was narrowed.

After those fixes, 3,000 new seeds from 3,510,001 passed at f4d7d32b, and 3,000 from 3,530,001 at d1650380.
