# An heir's first batches wait for DR's owner

**Problem.** A grant covers one term, and each owner on the primary begins a new one. So after every move or failover there, a log's batches go to its one owner on DR until a receipt brings a new grant.
[At full size](where-the-time-goes.md) that was one batch in 800, but 28% of the worst tenth of the ticks. The worst log's owner had 46% of its CPU stolen, and its commits took up to 1 s.

The worst exposure is now a third lower, and lasts a third as long. **It is not gone.** The design that would end it is [modelled, and not built](#not-built-a-grant-that-an-heir-inherits).

## Measured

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

## Not built: a grant that an heir inherits

| Design | Commits of DR's owner before the first batch is safe | Objection |
| --- | ---: | --- |
| One record, as above | 3 | One node is still on the path. |
| The heir goes on in its predecessor's term. | 0 | A term also records its owner's lead over the site's time, and the clock begins terms too. |
| **A grant covers a term and its successors.** | 0 | Pieces must carry a term, and DR's owner and its heirs must adopt it. |

`inherited_grant.pml` has the third. It holds in 1.8 million states, with three owners, three grants, losses, a site that is put back, takeovers on DR and a promotion. Each of nine weakenings fails.

1. **A grant passes only from a log's owner to its direct heir,** through the memory of a running node. It comes with that owner's term, which must be the last in the directory that the heir found (`ANY_HOLDER`). Otherwise an heir in between may have lost entries, and the next would not know.
2. **Only a sure takeover inherits** (`AFTER_LOSS`). One that accepted a loss, or had to ask its peers, goes to the sink.
3. **A receipt's grant may be passed on only if the sink's last term is the source's own.** My first reasoning was that a site which is put back has no grant, since grants live in memory. That is wrong: it ships its old backlog first, and the receipt names the live grant (`ANY_RECEIPT`).
   Nor is a receipt for a batch of its own term enough, since a former owner's repeat gets the grant of a fork (`OWN_BATCH`).
4. **The heir goes on from the watermark that came with the grant,** and ships its predecessor's later entries again (`BASE_IS_END`).
5. **A batch for the sink shows the grant that it has inherited.** Any other new term revokes, as today (`SINK_KEEPS`).
6. **A piece carries its term, and the id of the one before.** DR's owner records the term before it stores the piece (`STORE_FIRST`). A revocation or a takeover takes pieces of terms that it has never heard of (`KNOWN_TERMS`).
7. **DR's heir keeps the grant when it forgets an empty term** (`DROP_GRANT`). It can find the term again in the pieces. This undoes the rule above, so the two kinds of grant must be told apart.

| Where | The work |
| --- | --- |
| `log/format/grant.h`, `directory_state.cc` | A grant says that it covers successors, from level 4. A term may be added under such a grant. |
| `log/commit/collection.h`, `log/landing/stream_records.cc` | A piece has its `Term` and the id before. `Collected` and `TakeFollowing` keep them. One copy for each record would do. |
| `log/landing/landing_hold.cc`, `mirror/sink/peer_landing.cc` | Such a grant is open for any term. |
| `log/owner/landed_entries.cc` | It records a piece's term before it shows the piece, since reads and dates need it. It moves the grant to the heir's streams later, off the path. |
| `log/takeover/landed_tail.cc`, both openings | They add the terms of what they collect. Below full width that is in memory only. |
| `mirror/sink/sink.cc`, `mirror/wire/messages.h` | A batch names its inherited grant. The sink then adds the term without a revocation. |
| `mirror/wire/relay_messages.h`, `mirror/relay` | A base has the whole grant and its owner's term. An heir asks for it. In a planned move the former owner hands it over. |
| `mirror/source/shipper.cc`, `peer_progress.cc`, `batches_in_flight.cc` | A conversation may begin with an inherited grant and watermark, while its probe runs beside it. |
| `testkit/simulator` | `GrantWatch` follows terms. Faults: a relay that outlives a loss, and a twin site. |

**Not modelled.** A change of the primary's role, filter or level must end the inheritance, as it ends a relay's answers. A relaying standby must inherit nothing. A stream that loses data voids the grant, but an inherited watermark would outlive that until the probe.
The sink also checks that times do not go back across terms, which no lander can. And a new term would no longer bring DR's owner its source's time first, which expiry may rely on.
