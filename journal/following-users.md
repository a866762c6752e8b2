# Clients that follow the primary

**Problem.** Promotion took 0.2 s, but applications never found the new primary. The runbook said to give them both sites' addresses. With both sites healthy, 14 of 20 new ioredis clients then took the standby's slot map,
could not write, and read stale values. Six of ten set-ups over four libraries failed so. After a switchover of 237 ms, clients failed until it was switched back.

## Choices

| Question | Chosen | What lost |
| --- | --- | --- |
| Who moves the clients? | The other site, with the primary's slot map and `MOVED`, which every cluster library obeys. | A proxy is one more hop and one more thing to fail. DNS alone leaves open connections where they are. `/primary` is there for those who want it. |
| Who decides on promotion? | Still the operator. | A witness gives one writer only if the primary stops when it is alone, and the primary must never wait for DR. |
| When does a node learn the map? | While clients ask, and for 10 s after. An idle site sends nothing. | Polling from every node is thousands of calls a second for nothing. Keeping the map in etcd makes each move at the primary a write at DR. |
| How does a chain's last site find it? | A node that is not the primary's asks its own neighbours. The request lists the clusters on its way, so a ring ends. | Pointing at the next standby could form a loop. |
| What names an era? | The number of promotions, with a hash of the cluster, its reign, and its count of demotions and losses. | The number alone: two standbys that are promoted apart both reach era 2, and `accept-loss` drops writes within an era. |
| How do the tools read DR? | `HARBOR.LOCAL` on each connection. | `READONLY` would fit, but some libraries send it on their own. |

**Invariant.** A site redirects only within its history, to a cluster that said within 3 s that it is the primary, and never to an earlier reign than it knows of. Each redirection raises the reign, so there is no loop.
No role changes, so `roles.pml` stands. `FollowingUser.*` runs the real sessions in the simulator.

## Wrong guesses

- That an era read before the write is always enough. With an unfenced old primary, the era can come from the new one and the write go to the old. So `HARBOR.ERA` works inside `MULTI`, and the manual shows that form.
- That a server could bring every library back in 2 s. With default settings, node-redis took 3.9 s after its nodes were killed. With the nodes paused, ioredis, node-redis and Glide had not returned after 25 s, since they set no timeout on a socket.
  Timeouts brought the first two to 1.0 and 2.1 s. No setting that was tried helped Glide. Paused processes still accept connections, which is harsher than a lost site.
- Debian's redis-py 4.3 took 1.4 and 2.2 s in those two cases. go-redis 9 is not in Debian, so it was tried once and has no test.
