# An heir's first batches wait for DR's owner

**Problem.** A grant covers one term, and each owner on the primary begins a new one. So after every move or failover there, a log's batches go to its one owner on DR until a receipt brings a new grant.
[At full size](where-the-time-goes.md) that was one batch in 800, but 28% of the worst tenth of the ticks. The worst log's owner had 46% of its CPU stolen, and its commits took up to 1 s.

A first attempt made the change of term cheaper, which lowered the worst exposure by a third. The second [lets a grant cover a line of terms](#lines-of-terms), so that a move needs no owner on DR at all.
The first still serves below level 4, and for a term that begins a line.

## The first attempt, measured

The simulator gives exact times: one log, a write every few milliseconds, a link of 40 ms, and `rs(2,2)` on 12 DR nodes. The log moves on the primary while its owner on DR is in trouble.
Exposure is sampled each millisecond, from DR's answers as they leave. `sim_mirroring_test --gtest_also_run_disabled_tests --gtest_filter=NewTerm.*Table` prints the table.
Each cell is the range of six runs: three seeds, for a planned move and for a kill, which did not differ. No real processes were timed.

| DR's owner | Worst exposure before, ms | Now | Time above 100 ms before | Now |
| --- | ---: | ---: | ---: | ---: |
| Healthy | 51 to 64 | 42 to 50 | 0 | 0 |
| Each of its blocks takes 50 ms more | 448 to 563 | 301 to 419 | 906 to 1,016 | 330 to 365 |
| 200 ms more | 1,821 to 1,856 | 1,208 to 1,223 | 3,567 to 3,575 | 1,239 to 1,264 |
| Each of its calls takes 50 ms more | 604 to 755 | 410 to 461 | 747 to 1,103 | 421 to 492 |
| It is paused for 2 s | 548 to 562 | 545 to 558 | 448 to 462 | 445 to 458 |

"Before" is the same build with each change switched off. The commit before them gave 1,837 to 2,159 in the third row. Below level 4 that row is now 1,567 to 1,618, for 2,463 to 2,768.

The source's copies of what a slow sink holds were then replaced by a wider rule, `LandBesideSink`, which was written at the same time.
With it the third row is 1,204 to 1,217, for 1,266 to 1,277, and the first is 41 to 62. So a healthy sink has gained nothing that six runs can show.

A commit in a log's own extents is two rounds, a stripe and its trailer. So 1,200 ms is three commits in turn: DR's owner stores what had landed, records the term, and appends. A paused owner costs its own failover, as before.

## What changed, and what each change gains

Each row leaves out one change, with 200 ms a block. The figures are medians of the six runs.

| Left out | Worst, ms | Above 100 ms |
| --- | ---: | ---: |
| Nothing | 1,214 | 1,257 |
| The next grant is made in the term's record. It needs level 4. | 1,577 | 2,768 |
| That, and one record ends the grant and adds the term. | 1,616 | 2,455 |
| The batches that waited share the term's first commit. | 1,584 | 1,562 |
| The source also lands what a slow sink still holds, once it has the grant. | 1,214 | 2,323 |
| A source whose first batches are late at the door sends them again, and does not begin anew. | 1,214 | 1,691 |
| A probe claims what has landed, and does not wait to store it. With slow calls it is 510 against 416. | 1,255 | 1,287 |

**The invariants.** No receipt names a grant until its term has an entry in the log's own extents. So a takeover that forgets an empty term may drop that term's grant: nothing has landed under it.
An heir of 0.4.1 would keep it, and take the new term's entries for the old one's, which is why this part waits for level 4. The record is three ordinary edits, so no format changed.
A probe claims only what it had collected before it proved its ownership, and nothing unstored that came from a lander below full width.
`new_term.pml` holds in 3,317 states, and its five weakenings fail. `landing.pml` has the probe (`CLAIM_LATE`).

## Wrong guesses

- That a backlog makes large batches, which keep going to the sink. It may, but the slow commits explain the case without it.
- That one edit would do. It took 1,840 ms only to 1,580, and a trace showed why.
  - The term's first commit had one batch, with 90 waiting. I blamed the applier's pacing, and a fix for that gained nothing. **A standby's executor asks for the log's turn every 100 ms**, only to find that it may not write a heartbeat, and the sink gives way to it.
  - After 500 ms the source gave up on the door, and so never heard the receipt with the grant. Its next probe then waited for the sink's queue.
- That a probe which need not commit would save a commit. The store must still come before the record, so it saves only the round trip that the two now share. Until the first commit was shared it made the worst case worse, since the first batch was then a small one.

## Lines of terms

| Design | Commits of DR's owner before the first batch is safe | Objection |
| --- | ---: | --- |
| One record, as above | 3 | One node is still on the path. |
| The heir goes on in its predecessor's term. | 0 | A term also records its owner's lead over the site's time, and the clock begins terms too. |
| A grant and a watermark pass from owner to heir, through a relay's memory. | 0 | Seven rules, most of them about who may pass what to whom. It was modelled (`inherited_grant.pml` at 649ffac8), and not built. |
| **A term says that it continues the last, and a grant covers such a line.** | 0 | Pieces must carry a term, and DR's owner and its heirs must adopt it. |

The third design needed memory as a proof that the site had not been put back, and then had to guard each way in which that memory travels. But the takeover already has such a proof: holders that have run since they opened the extents vouch for their ends.
Written into the term, that becomes a fact about the entries, whoever ships them. **Any grant for a line is then good for any source that has that line,** from a receipt, a probe or its own disk. The landers' rules did not change at all.

**The invariants.**

1. A line has one committed entry at each position. A takeover continues it only if running holders vouch for the directory being the last, for the ends of its extents, and for those of its streams. It takes the line of the last term, even an empty one.
2. No entry is shown or stored on DR before its term. Only a term's first piece carries it, since a log cannot get past that piece.
3. No watermark is inherited. An heir whose probe is late *guesses* where to begin, 150 ms before its end, and lands from there. A wrong guess repeats entries, or leaves some beyond a gap until the probe is answered.
4. A stream leaves a grant only once it is closed, and all that it confirmed or showed is stored.

`lines.pml` holds in 60,000 states, and in 103,000 with a grant that moves. Its twelve weakenings fail.

**What the earlier model had left out.**

| Question | Settled so |
| --- | --- |
| A change of the primary's role, filter or level | A promotion begins a line. The stored grant counts only under the settings' version of its use, and is stored with its filter. |
| A relaying standby | It ships lines like any source. It stores no grant, and only a log's origin is told one by a probe. |
| A stream that loses data | There is no inherited watermark to outlive it. |
| Times that go back across terms | No lander checks that within a term either. A line has one writer at a time, whose times never fall. The simulator now checks it. |
| A new term brought DR its source's time first. | A new spell begins a line, so it still does. Within a spell, a lead that DR has heard allows for the term's setback. |
| The origin's addresses, which each term renewed | A check-in renews them, under the grant. |

**The grant must follow the heir,** or a node with many logs would send to as many landers. A revocation would only have put the three commits off. So the grant gains the new streams, the source changes over, and the former ones are dropped.

### Every way to DR's owner

`harbor_stage_seconds` now counts them apart.

| Reason | Stage | Now |
| --- | --- | --- |
| A move or a failover on the primary | `sink_trip_new_line` | Ended, unless no running holder vouches for it. |
| A term of the clock: a new ruler or date | The same | Ended, but after an outage of unknown length. |
| Each conversation began with no grant: after a move, 5 s without an entry, the 10 s rule, or any error. | `sink_trip_no_grant` | Ended. The probe's answer has the grant. |
| No lander is connected yet. | `sink_trip_no_lander` | Ended, where the node has a door. |
| The site's streams change. | `sink_trip_not_landed` | Ended. The grant moves. |
| DR's owner moves or dies. | | It never was one: the landers keep the grant open. |
| A lander has moved, and its grant is not open yet. Or both are very late. | `sink_trip_not_landed` | Stays. The other lander takes the batch too. |
| DR's settings change, or DR is unsound or far behind. | The same, and then `sink_trip_no_grant` | Stays: the sink must be able to refuse. |
| A batch above 192 KiB, or a log above 1 MiB/s | `sink_trip_bulk` | Stays by choice. A late one that fits is landed too. |

### Measured

The same table, at level 4, for six runs each. No run had any time above 100 ms.

| DR's owner | Worst exposure after the first attempt, ms | With lines |
| --- | ---: | ---: |
| Healthy | 41 to 62 | 30 to 34 |
| Each of its blocks takes 50 ms more | 301 to 419 | 28 to 34 |
| 200 ms more | 1,204 to 1,217 | 30 to 37 |
| Each of its calls takes 50 ms more | 410 to 461 | 30 to 33 |
| It is paused for 2 s | 545 to 558 | 30 to 33 |

Each column below switches parts off, in a build from just before the last fixes.

| Worst exposure, ms | No head start | No door | No head start, and no grant from the probe |
| --- | ---: | ---: | ---: |
| Healthy | 37 to 51 | 39 to 55 | 39 to 54 |
| Blocks take 50 ms more | 40 to 53 | 129 to 143 | 243 to 255 |
| 200 ms more | 44 to 57 | 125 to 139 | 872 to 1,618 |
| Calls take 50 ms more | 158 to 199 | 149 to 200 | 361 to 404 |
| Paused | 545 to 553 | 540 to 551 | 543 to 558 |

So lines alone gain little. The probe's grant ends the cost of slow commits, and the head start that of a slow or silent node.
In that build the head start ended at the first batch which could not land, so without a door there was none. It now tries again: with a door that refuses, the paused row is at most 300 ms, for 530.

On real processes, a log's owner on the primary was stopped, and 250 ms later its owner on DR. That was `bench/stall_lag.py`'s pair at half its rate, in memory, on 12 cores of a crowded machine, in turns, twice four times.

| | 54623583 | With lines |
| --- | --- | --- |
| Exposure's peak, ms | 611, 419, 487, 779; 634, 529, 547, 516 | 73, 44, **511**, 51; 112, 44, 51, 38 |
| Batches that DR's owner confirmed, of about 11,500, with the moves back | 87; 84 | 0; 0 |

**The 511 was not traced.** The stopped DR node may also have been the heir's door or first lander, and a node that has shipped nothing yet hedges only after 250 ms. Or the stopped owner had writes that it had not shipped.

### Planted faults

Each of these was put into the code, and `line_test.cc` or the simulator's watchers caught it: continuing a line that nobody vouched for, showing entries before their term, a takeover that adds no terms, one that drops the grant for a landed term, and dropping a stream that is open, has unstored batches, or has one beyond a gap.
Three of them passed at first, and needed better tests. The site that was put back had also lost its clock, which begins a line by itself.

### What failed

- **Using the probe's grant in every conversation.** The 10 s rule then landed the missing batch again, where it used to send it to the sink, and a test of that last resort failed. A sink that lacks what was confirmed now gets the first batch itself.
  A thin link also caught up 4% too slowly after a cut, so a backlog of 2 s begins at the sink too. Why that helps was not traced.
- **The grant in every check-in's answer.** Leaving it out also let that thin link pass, so it is asked for every 2 s.
- **The door for every first batch.** On a link of 700 ms each way it made 14% copies, where 12% are allowed. Only a conversation that begins with the grant of its own line uses it.

### Left

- **The heir's watermark still waits for DR's owner,** so with both owners silent the *owner* figure is as before. A relay goes on answering for up to 5 s, since the grant is the same.
- **DR trusts the line.** If running holders vouch wrongly, DR can mix two forks, where it used to refuse the second. The heir's next probe then reports a fork. A term's id on every piece would stop the mixing, and was left out.
- A predecessor that lagged by more than 150 ms leaves a gap, and its heir's head start then gains nothing.
