# Shipping without the owner: the rules, before the code

**Problem.** At full size the worst log's lag is 337 ms at p99, and three rounds of tuning did not move it. A study of 0.4.1 found why.
A healthy write takes 50 ms, of which 7.5 is the wait for the owner's 16 ms shipping round and 40.7 the link. Only the owner ships it, and only the owner hears the receipt.
So 13 or 14 of 16 stalls of an owner stranded an acknowledged write, and the worst of 400 logs follows the worst machine.

The study's prototype, on 10 + 18 nodes at 28,000 writes a second, two runs each:

| | 0.4.1 | The owner ships before it replies | The lander ships |
| --- | ---: | ---: | ---: |
| Lag as any node knows it, when an owner stops for 200 ms | 242, 243 ms | 42, 44 | 42, 44 |
| Link bytes a write | 54 | 60, and 90 with a 2 ms tick | 53, and 62 to 71 |
| Keys that DR lacked when all primary nodes were killed at once, six runs | 28 to 405 | | 0 |
| Write p50 on a shared real disk | 2.1, 2.5 ms | | 3.5, 5.3 |

A lander that ships only a silent owner's tail gave 50 to 62 ms at almost no cost. The prototype could fork DR, so the rules were modelled first. All three forms [were built](shipping-before-replying.md), and only the owner's was kept, which needs none of the rules for waybills.

## Who may ship: `own_grant.pml` with `WAYBILLS`

A *waybill* is the owner's leave for a lander to ship one batch. I extended the model of a primary's commits, and wrote no new one, since every hazard is a race with a step that it already had.
The lander ships at the first moment allowed. Any later moment is then covered too, so one search serves for both forms of shipping by the lander. Shipping by the owner after the commit needs no new rule.

1. **A lander ships a batch exactly if it would confirm it:** committed, and under a grant that is still open after the commit. It may then ship at any later time, even after an heir has closed the grant, because that heir has collected the batch.
2. **Waybills live in memory.** A stream's heir cannot know whether a record was committed before or after its grant was closed, so it ships nothing that it finds (`SHIP_REPLAYED`).
3. **An owner ends its grant, or calls it spent, only once the batch under way is stored too.** Today it waits only for what it has shown (`END_BILLED`, `SPENT_BILLED`). This is the fork that the study predicted.
4. **DR can be ahead of the owner's memory, by that one batch.** The study had missed this. A client could read a write on DR and then not find it on the primary (`READ_BILLED`).
   So a read that arrives while such a batch is under way waits for it. That suits the plan to use the next commit as a read's proof.
   The same holds wherever the owner compares its end with a peer's: a probe or a recall must count the batch, or it would report a loss, and `SetWatermark` asserts that a watermark is within the log (`COMPARE_SHOWN`).
5. **An owner that rests with such a batch under way must record it in etcd, or serve no reads** (`REST_BILLED`). The model has the second. Its clients must not be told that the write had no effect.
6. **An owner never puts another batch in its place** (`REPLACE_BILLED`). So every check that can refuse a write comes before the waybill.

Five searches hold, with 30,000 to 289,000 states. Each of ten weakenings fails.
The model keeps today's limit of one batch under way. Pipelining commits would need it changed.

## Who may answer: `relayed_watermarks.pml`

A *relay* is a node that answers for a watermark of a log that it does not own. The study called it a witness, but that word now names the third site. [Relays](relays.md) says how they were built.

1. **A watermark is a base and the receipts of one grant.** The base is the owner's watermark, with the grant that the owner then knew. A later base replaces both the position and the ranges beyond a gap, and an earlier one is ignored (`OLD_BASE`).
   Keeping the ranges gives a false answer: a revocation forgets what lay beyond a gap, and the gap is then filled by another way. So does keeping the higher position, after a loss.
2. **The owner and the relay can share that one pure function.** In the model they differ only in where a base comes from.
3. **A relay that restarts knows nothing** until its next base.
4. **The owner may adopt a relay's answer, and trim or confirm a write by it, if it names the owner's present grant.** Otherwise a late answer brings back a watermark that a loss had ended (`ADOPT_ANY`). An heir has no grant until it has probed, so until then it may only show the answer.
5. **An answer is no proof that DR has not been promoted.** It cannot stand for the fresh receipt that a bare wait or a confirming read needs. That was not modelled; it is simply not allowed.
6. **After more than m disks of DR lose a stream, the owner sends a base even if it has no grant.** If that does not arrive, only time ends a relay's answer. So it must lapse, as a source's trust in landers does after 10 s.
   A relay that has restarted takes any late base, so the time must run from before the base was sent, as from the relay's own request.

It holds in 895,000 states, and in 6.6 million with a loss. Each of eight weakenings fails.

**A wrong start.** The first version kept every message on the network for ever, as the other models do. With four kinds of message that took 10 million states, and with a loss it had not ended after 280 s.
Now each kind but receipts has one late copy, which newer ones may pass. The weakenings still fail, but a fault that needs two late messages of one kind would be missed.

The two models meet only by assumption: what a lander ships is in the primary's log, so DR's entries need no names in the second.

## A second model's check

A model that wrote neither of them counted which steps run, and compared them with the study's list of cases. Every step runs in some search.

- **A late base brought back an answer that a loss had withdrawn.** The first rule let any other grant's base replace the relay's, and `true_answer` excused every base from before a loss, even one that came after the news. The owner also told the relay nothing until DR made a new grant. The rules above are the mended ones.
- **Rule 6 of the first list was assumed.** An entry is named by its writer, so two batches of one owner looked alike. The comparison with a peer's end was claimed, and had no step.

These are still not shown.

| Case | What the code must do |
| --- | --- |
| DR is promoted, goes back or is put back. The second model only stops granting. | End a relay's answers at the news, as after a loss. After `promote --consistent` they are false, and not just old. |
| Periods are ordered. A grant's id is, but the time between two grants has no name today. | Have each answer of the sink name its last grant, and whether that has ended. |
| The primary accepts a loss. `no_fork` then excuses everything, and a lander may still ship a lost entry under DR's grant for that term. | Today only its sender hears that receipt, but a relay would pass it to the heir. So adopt nothing beyond the end of the grant's term in the owner's own log. |
| A relay's answer falls, since a new base may be lower. | Do not promise that it only rises. |
| A stream's heir serves only reads, with an unsure last stripe. | Nothing new, by reasoning: it has no waybills. |
| An owner rests with a batch under way, and records it in etcd. | Model that before building it. Without it, the log's reads wait for a takeover. |
