# Other nodes answer for a watermark

**Problem.** Only a log's owner heard the standby's receipts. So while it stalled or was being replaced, nobody could say what the standby had, and the worst of 400 logs followed the worst machine.
[The rules](shipping-without-the-owner.md#who-may-answer-relayed_watermarkspml) were modelled first. This entry is about how they were built.

## The invariant

A relay's answer is a base and the receipts that follow it without a gap, all of one grant. It is only shown. No reply, wait or trim rests on it.

## Decisions

| Question | Choice | What lost |
| --- | --- | --- |
| How does a base reach the relay? | With a batch, and back with that batch's receipt. The receipt proves that the grant was open after the base was true, so the owner need not pair the two. | A call from the owner to its relay, as in the model. That is one more message for each node, and it needs an order for the times between grants. |
| How often? | Every 100 ms for each log. The lander remembers the relay for a minute. With 300 ms, each change of lander left a gap until the next base. | The prototype put a base and two addresses in every message. With 8 writes to a message, 40 bytes would be 5 more link bytes a write. |
| How many relays? | One: the first of the owner's landers that is another node. | Two cover a stall of the owner and of its lander at once. But the 16 senders of one lander of the standby share their first lander and not their second, so a commit would make up to 17 calls in place of 1. |
| Copy receipts only once the owner seems silent? | No. | The standby's lander would notice 20 ms and two ticks late, which by arithmetic uses all of the 100 ms. Not built. |
| What times the lapse? | The site's steady time at which the oldest unconfirmed entry was made. The relay turns that into its own monotonic time on arrival. One field is then both the lapse and the bound on the lag. | The relay's own request, as the model suggests. It would need another round trip. |
| How does a promotion end an answer? | A base names the version of the settings, and counts only while the relay's view has that version. One rule covers promotions, switchovers, replaced peers and accepted losses. | A list of the events that end one. |
| And a loss at the standby? | The owner tells every lander of its site, which then says nothing of that log until all earlier bases have lapsed. | Telling only its own relay misses the former owner's. Naming the grant fails for an heir, which knows none. |
| May an heir take the answer? | No. `status` shows it until the heir has a watermark of its own. | The model allows it only under the heir's present grant, and the heir learns that from the very probe that it would save. |
| May the owner? | No. | It would help only if a receipt is lost and its copy is not. |
| Does the owner share the relay's function? | No. The owner's batches in flight already are the ranges, with their hedges and timers. | |

**A relay never makes a log current.** It does not know where the log ends, since an owner can commit in its own stripes. So it gives an upper bound on the lag, which grows while the owner is silent.

`status` already called such a log unknown. The alerts did not: a silent node's series just vanish, so the worst lag over the rest looked current, and `HarborLagUnknown` counted only logs that were reported. Both rules are mended.

## The bench's *any* figure

The owner's figure bounds a write's position by the log's end in a later answer of the owner. A silent owner gives none, so replies must carry their position. `HARBOR.POSITIONS` adds one attribute for each job's replies.

The bench asks a relay only once the owner is 2 ms overdue. Asking always would double the probes, on the nodes that are busiest already.

## What it gained

`bench/stall_lag.py`, on ten cores of a machine with a load of 100 to 200, with the data in memory. *Any* and *owner* come from the same runs, so their difference is the relay's own gain.

| Peak lag, ms | *owner* | *any* |
| --- | ---: | ---: |
| An owner stops for 250 ms, before owners shipped first: median, worst of 16 | 317, 344 | 308, 327 |
| The same once they did | 306, 352 | 75, 319 |
| And with the new hedging, and a minute's memory of the relay | 313, 341 | 74, 99 |
| An owner is killed | 203 to 264 | 72 to 96 |
| It goes silent | 498 to 543 | 79 to 97 |
| Any other node stops for 50 to 250 ms: medians of three | 78 to 109 | 70 to 89 |
| Healthy: p50, p99 | 50, 75 | 50, 69 |

**A relay alone gains nothing when an owner stalls,** since the owner's last writes have not left. It needs [shipping before replying](shipping-before-replying.md).
The one peak of 319 was not traced. A change of lander, which left a gap until the next base, is the guess that led to the longer memory.
The healthy target of 45 was missed here, on a machine where a plain write took 12 ms. It has not been measured on a quiet one.

**Its cost** was 649 calls of about 58,000 in 8 s, or one for each commit of the standby's lander. Link bytes stayed at 54 a write. A lander that gets copies of other landers' batches calls their relays too, up to 16 for a commit at full size. That has not been counted there.

## What it is not

- A log that ships over about 1 MiB a second goes to its sink, whose receipts are not copied. It has no relay.
- If the standby loses data while the owner is silent, the notice reaches nobody, and the relay's answer stands until it lapses.
- The copies go directly from the standby to the primary, and take no detour.
