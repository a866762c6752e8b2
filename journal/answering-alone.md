# Answering a confirming user alone

## The problem

A confirming user got `UNCONFIRMED` while DR was away, and after every [failover](failover.md), until an operator turned confirming off, and later on again. So payments still needed a person.

## The invariant

A reply that was given alone survives every promotion that a confirmed one survives, but for one with `--unfenced`. `alone_rules.h` has the rules, and `alone.pml` checks them with mistakes that each break it. The fifth rule came [later](bugs/recover-forgets-a-time-alone.md).

## Choices

| Question | Chosen | What lost |
| --- | --- | --- |
| When does a log decide? | When the command has finished, by the settings that it has bound. | At its arrival, a write could commit after the end was bound and the standby had caught up (`ANSWER_EARLY`). |
| How is it known that the standby holds those writes? | The node in charge polls the owners each second, and compares each watermark with the end in the poll before. | The first design gave the peer a new `since`, and goals. That needs a report from the heir, and would make `promote` ask for `--force` too. With no pact it needs `--unfenced` already. |
| Why not the call that `WAIT` uses? | The poll tells a silent log from a late peer. | `WAIT`'s call fails for both, so a fault at the primary would have ended the pact. |
| Who knows that each site has stored the witness? | The primary asks each peer for the word that its logs have bound, and stores the name. A fenced promotion adds the old primary. | Passing the list on in the word would serve only a third site that is down with the primary. |
| Who must be late? | The heir, to begin. Any awaited peer that may lead, to go on. | If any peer could begin it, a dead third site would cost a sound heir its pact. |
| What if the heir renews leases, but takes no entries? | After 10 s the primary ends the pact, if it has such a user. | Otherwise a standby with full disks would stop payments. The price is no automatic failover while DR lags by over 2 s. |
| Does a read still commit an empty entry? | No. | The entry proves that the peer is still a standby. Alone, the usual proof of ownership is all there is to have. |

## Results

| What | Result | How |
| --- | --- | --- |
| From killing every process of the primary until such a user paid at DR | 10.6 s | Real processes, 4 + 16 nodes, once, on a machine with a load of about 60 |
| From a cut link, or an heir that takes no entries, until the time begins | Under 15 s | The simulator |

With the time dropped before the standby had the writes, `Alone.AnHeirThatRenewsLeasesButLacksTheWrites…` failed.

## Not done

- After a promotion with `--unfenced`, the old primary may have removed its witness unheard. So the new one is not alone until that has answered or is removed.
- `status` does not say why a primary is not alone yet. Nothing was measured at 400 logs, where the poll is 400 small calls a second from one node.
