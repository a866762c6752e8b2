# Failing over with no operator

## The problem

With [the fence](witness.md), `promote` was safe and took 7 s, but somebody had to run it. Two bugs were open as well.
A `promote` that was killed in its wait left the heir closed, so it renewed no lease and neither site served. And `witness remove --force` left the old pact grantable, which a promotion that needs no operator would have used at once.

## The invariants

- An heir promotes itself only if the primary's latest policy allows it, and only under a grant.
- What it lacks was acknowledged within the policy's limit of the primary's last write.
- A pact that was dropped by force is never used once the primary has reached the witness or the heir again.

## Choices

| Question | Chosen | What lost |
| --- | --- | --- |
| Who decides? | The heir's node in charge runs `Promote` itself, with no flags. | A second list of conditions would drift from the command's. The witness cannot see the logs. |
| How does `status` know beforehand? | The same function, stopped before the grant and blind to the primary, every 5 s. The reason is its refusal's first sentence. | Working it out from the nodes' reports is cheaper, but would be a second author. The price is one call to each log every 5 s. |
| How does the primary know? | The witness passes the heir's forecast on. | In the heir's renewals, every node of the heir would need it. And this way the primary notices an heir that cannot reach the witness, which neither of its own calls shows. |
| Where is the policy? | In the witness's entry. That changes only between pacts, and a pact needs the heir to have stored the latest word. So `--manual` holds even if the heir never hears of it. | A setting of the heir alone would be outdated by each switchover. |
| What if the promoting node dies? | The role says who closed the cluster. The next node in charge runs it all again, at once after a failover and after 20 s for an operator's. | Storing the end of the wait would save up to 4.4 s, but needs one clock for two nodes. |
| Is a killed `promote` finished or undone? | Finished if it would need no flag now, and otherwise undone. | Always undoing it leaves no site serving when the primary reaches only the witness, which has granted. Keeping `--force` would depose a healthy primary after an operator's Ctrl-C. |
| How is the loss bounded? | The oldest log's age at the closing, plus a lease. | The witness knows when it last heard the primary, but any node of the heir may have renewed later, and may be dead now. So the bound is loose, and an heir that was down itself for longer than the limit does not promote. |
| Where does the mode that only reports keep its reports? | In the audit trail. | A counter alone dies with its node. |
| How does a broken pact end? | The primary stores it, and asks both for its end until one agrees. Its word names it too. | Asking alone misses an heir that hears a later word, with the same witness added again, but no request. `BREAK_UNSAID` is that mistake in the model. |

`PrimaryGuard` skips its second look if the first was silent. A run with no operator looks again during the last 1.5 s of the wait, which costs no time, and calls the promotion off if the primary answers.

## Results

| What | Result | How |
| --- | --- | --- |
| From killing every process of the primary until ioredis, node-redis, Glide and redis-py had each paid twice in all eight banks | 8.2, 8.5 and 9.0 s. In a fourth run node-redis never did. | Real processes, 4 + 16 nodes, on a machine with a load of 100 to 200 |
| The same, from cutting the primary off from both other sites | 10.0 and 10.2 s | Likewise. The clients could still reach it. |
| `promote` killed in its wait, 35 s later | The heir leads. Before this change it was still closed. | Likewise, once each |
| The worst log's lag at 10,000 writes a second, with no witness and then with automatic failover | p50 54 to 57 ms, and 52 to 61. p99 90 to 291, and 76 to 496, which follows the write's p99 and shows nothing. | 4 + 18 nodes on ten cores and a disk that others saturated, three runs of 16 s each, in turns |
| From a cut or a power loss to the heir's first command | Under 10 s | The simulator |
| The same with the promoting node killed or paused, at 20 moments | The heir led within 10 s of that fault | The simulator |
| Cuts of 1 to 6 s, in steps of 0.5 | No promotion | The simulator |

The model holds with the policy (4.9 million states) and with a broken pact (3.2 million), and each of three new mistakes breaks it.
The simulator's judge measures each failover's loss from what the old primary acknowledged, and knows nothing of the heir's estimate.

One random seed in nine now has a witness, and all 160 of the first passed. Half of them tell the usual story on leases. The others cut the primary off amid all other faults, and 15 of the first 24 of those failed over.
The usual stories now have the judge of the fence too. With the lease taken out, seeds 223, 250 and 781 failed.

**The run in which node-redis hung.** The heir had promoted itself after 8 s. The primary's nodes had not died quite at once, and one had marked another down.
A refresh of that library's slot map waits for a connection to each node that is new to it, with the manual's strategy for ever, and no second refresh starts meanwhile.
Against a mock server it hung whenever the map briefly named a dead node that it had not known, and recovered otherwise. Neither `minimizeConnections` nor a strategy that gives up helped.
That the real run took such a map is inferred from its log. The standby [no longer passes such a map on](bugs/standby-passes-on-a-dead-primarys-map.md).

## Not done

- Nothing was measured at 400 logs: neither the failover, nor what the forecast adds to the lag.
- No following client was timed beside a primary that is silent to the clients too. By the manual's figures, redis-py would need about 15 s in all, and Glide more.

Confirming users can [go on alone](answering-alone.md) after a failover.
