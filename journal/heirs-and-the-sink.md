# An heir's first batches wait for DR's owner

**Not built.** This is the reading behind the largest cause of the tail [at full size](where-the-time-goes.md), and a design to model first.

**Problem.** A grant covers one term, and each owner on the primary begins a new one. So after every move or failover there, a log's batches go to its one owner on DR until a receipt brings a new grant.
That was one batch in 800, but 28% of the worst tenth of the ticks. The study's model agrees: 95 ms at p99 with this step, and 63 without.

**Why it is so slow.** By the code, DR's owner does these in turn, and each is a round to other nodes.

1. For the heir's probe, it collects from both landers, and stores what had landed.
2. For the first batch, it collects again, stores, and commits the end of the grant to its directory.
3. It commits the new term to its directory.
4. It commits the batch.
5. It asks both landers, commits a new grant to its directory, and opens it at both. The next receipt names it.

The worst log's owner had 46% of its CPU stolen, and its commits took up to 1 s. It was not shunned until 30 s later.

**A wrong guess.** I first suspected a trap: a backlog makes large batches, those go to the sink, and a slow sink makes a backlog. The allowance for landing is only 250 ms of 1 MiB a second, so it may exist, but five slow commits explain the case without it.

**Designs.**

| Design | Serial commits before the first batch is safe | Objection |
| --- | ---: | --- |
| One edit ends the grant, adds the term, and makes the next grant. | 2 or 3 | One node is still on the path. |
| The heir goes on in its predecessor's term. | 1, at either lander | A term also records its owner's lead over the site's time, and the clock begins terms too. |
| **A grant covers a term and its successors.** | 1, at either lander | Pieces must carry a term, and DR's owner and its heirs must adopt it. |

I would build the third. Terms cannot fork within one site unless it was put back, or accepted a loss. A grant lives only in memory on the primary, so a site that was put back has none, and must ask the sink, which sees the fork.
So an heir may use a grant that a running node hands it: the former owner, or a relay. It may not after a loss, a change of role, filter or level, or a takeover that was unsure.
It also gets the watermark from that node, and so needs no probe before it ships.

The model must cover two heirs that both hold the grant, a term with no entries that is replaced, a piece whose term DR's owner has not yet stored, and a promotion between the two.
