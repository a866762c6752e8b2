# A witness fences the old primary

## The problem

A primary that was cut off went on taking writes after a promotion. In a trial as an adopter would run it, it acknowledged over 4,000 payments, and `replay` could apply none.
And a standby that never heard of its pause was promoted without a warning, though it lacked confirmed writes. With two sites neither has a fix: a promotion behind a cut looks just like the cut alone.

## Options

| Option | Why not |
| --- | --- |
| A lease from the standby alone | Losing DR stops the primary, and the brief says that writes never wait on DR. |
| A lease from a witness alone | Losing the witness stops it. |
| A lasting lease from either | Losing DR on Monday and the witness on Friday stops it. SQL Server's mirroring stops without a quorum in that way. |
| A witness that numbers the reigns | It needs a disk that is never put back, and every promotion would wait for it. |
| Stop the primary when it learns of its loss | That is a timer in a process that may be stuck. A Patroni primary at GitLab committed for 33 minutes so. |
| **A lease from either, under a pact that either can end** | Chosen. The primary stops only if it loses both before one of them has released it. |

A design study by a model read those systems' documents and reports, and wrote the first Spin model. `src/cluster/members/records/pact_rules.h` has the invariant and the seven rules.

The witness stores nothing. A pact names the random id of its process, and a new process refuses all earlier pacts. So an old disk cannot matter, and the price is that a restart just before a disaster leaves only `--unfenced`.

## What building it changed

- **The witness travels in the primary's word.** The study recorded it at both sites with one command, which leaves out third sites and later peers. Every site already stores and passes on the word.
- **A pact is made only once the heir has stored the latest word.** The study asked for a current heir. That misses an heir which heard of neither its pause nor its resumption, and it leaves a lagging one unfenced for nothing. `MAKE_UNTOLD` is that mistake in the model.
- **The heir agrees to an end only once a log has bound it.** `recover` takes the settings from the logs, and would forget a promise that only etcd held (`END_UNBOUND`).
- **A node that sees the pact gone from the settings needs no lease.** Otherwise a log that cannot commit, and so cannot bind the end, would lose its reads too. A deposed primary drops its pact without ending it, so that does not count (`DROP_IS_END`).
- **The first lease is the log's, and not the node's.** In the model, binding is one step. In the code a former owner may begin to bind a pact long after it was armed, and its node would have passed that lease on.
- **One function decides which changes need the pact to end,** and `ChangeSettings` refuses them otherwise. So `peer add` of another cluster under the heir's name is covered, which the study had not listed.
- **A pact is made after 2 s of answers, and not 30.** After an end there is a rest of 10 to 80 s, which grows while pacts are short. The first pact then comes quickly, and a link that flaps still changes the settings rarely.
- **The witness is asked first to end a pact.** The heir must change its settings to agree, which revokes its landing grants.
- **The witness has the rights of a receiver,** and not of a peer that may lead, since it calls nobody. Its file has a mark of its own, or a rebuilt primary would wait for it to vouch.

## Wrong guesses

- Nodes that ran short asked only the few that call the other sites. When the only node in reach of the witness was another one, the rest stopped. `Lease.AnyOneNodeInReachOfTheWitnessKeepsAllServing` found that. They now ask all in turn, and stay with the one that gave.
  In a site of hundreds that search can outlast a lease.
- I gave a first lease in a takeover too. A tester emptied a fenced primary's logs with `accept-loss`, which made the pact look new, and it [accepted 278 writes](bugs/emptied-log-gets-a-first-lease.md).
- I took `CLUSTERDOWN` to be enough for following clients. Of four stock libraries that could still reach the fenced site, only Glide had moved after 25 s. They go back to their seeds only when connections fail, so a node without a lease now closes them, and hangs up on their logins. All four then wrote at DR within a second of the promotion, 8 s after the cut.
- An heir that was later trusted only to receive kept its pact, so its drill stopped the primary. And the witness remembered that drill's reign after it was renounced, and deposed the primary once the trust was given back. The same tester found both. The pact now ends, and the witness passes on only news that a site still gives.
- For a second after a switchover, `status` showed the new primary the verdict that it had reached as the heir. A verdict now names the role and pact that it is of.
- `harbor link --isolate` must tell the two sites' connections to the witness apart, and both call one address. A second stored address would have served only this tool, so the link looks up which process has the socket.

## Checks

The whole model has 12,938,246 states, and took 116 s of CPU unoptimised. CI runs three smaller shapes, in about 40 s, and seventeen variants that must fail.

In the simulator, every node that believes it serves a primary's log is sent reads and writes throughout. The judge knows only etcd's commits and the command's flags, and nothing of leases.
It trips when the primary's clocks are frozen, which the design does not survive, and that is kept as a test of the judge. The first 40 random stories had 28 fenced promotions.

Not measured: the lag at 400 logs while a pact changes. Each change has every log of the primary commit its directory, as any change of the settings does.
