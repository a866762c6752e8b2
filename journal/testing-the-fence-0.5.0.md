# Testing the witness's fence

A model that had not written the [fence](witness.md) read it, and then ran it as real processes: 4 primary nodes, 14 at DR, 3 logs, a witness, and a round trip of 40 ms.
Each of the three links could be cut alone. Nine clients recorded when each command was sent, and its reply. Three of them followed each write with `WAIT`.

## What broke

All of these came from reading the code, and none from the cuts. The author mended the first five before any release had them. Five of the stories of cuts were run again after the first fixes, and held.

| Find | Shown by | Cause |
| --- | --- | --- |
| [An emptied log got a lease](bugs/emptied-log-gets-a-first-lease.md). | A fenced primary accepted 278 writes after `accept-loss --empty`. A loss that left the directories gave none. | A log took what its directory lacked for something that had never happened. |
| [Promoting an heir that only receives stopped the primary](bugs/a-receivers-drill-reaches-the-primary-through-its-witness.md). | 3,780 commands were refused in 25 s, with no end in sight. | The heir's right was looked at only before a pact was made. |
| The witness deposed a healthy primary with a reign that had been renounced. | The roles ended as `deposed` and `standby`. Restarting the witness first avoided it. | Its latest reign could never go back. |
| The fix for that let a stale heir be promoted as "fenced", beside a third site that led. | `Fence.AnHeirThatMissedThePromotionOfAThirdSiteGetsNoGrant` | The witness now forgot news, and only that news had kept it from granting the first primary's pact. |
| After `promote` was killed in its wait, neither site served, and the primary's advice named no remedy that fitted. | Healing the link changed nothing for 15 s. `rejoin` on the heir ended it at once. | The advice knew only of a finished promotion. |
| A whole primary that is put back to a snapshot from before its pact serves again. | 848 writes, after `recover --force` | Nothing that it has left tells of the pact, and without one it must serve alone. The guarantee named this condition, until [a start was checked](bugs/primary-that-was-put-back-forgets-its-pact.md). |

My first test of the fourth passed. The heir had come back within the 2.5 s for which the witness keeps news, and had heard it. It failed once the heir stayed away for longer.

`export`, `history get` and `log read` still work on a fenced primary, so the guarantee now speaks of clients.
`promote` still calls a primary without a lease "healthy", and asks for `--force`. The manual says so.

## What held

| Tried | Result |
| --- | --- |
| All 8 subsets of the three links, each with a promotion. Then an isolated primary that was paused, restarted, lost a node, or lost its etcd and was recovered. Then a witness that was killed or paused. | Of 65,047 rows of the record, none was accepted after any of the 8 fenced promotions. All 518 confirmed writes were at the new primary. The 6 promotions without a grant were refused, and named `--unfenced`. |
| The time that a fenced `promote` took | 6.6 to 7.1 s with the primary isolated, and under 5 s with `--force` while the link was up |
| 39 commands, a transaction and a scan that had begun before, and a blocked `BLPOP` | All that read or write keys were refused. `WAIT` and `HARBOR.WAIT` answered 0. |
| `restore`, `peer pause`, `peer remove`, `witness set` and `switchover`, without a lease | Each was refused. |
| A log's owner that slept from before the pact until after the promotion, with 12 commands in its sockets | It answered none from its old data. |
| Either etcd put back after the promotion, with and without a restart of the nodes, and DR's with one node's old disk; then `recover --force` | Nothing was accepted. |
| Only the witness lost: cut, killed or paused; cut while the link was full at 2 and 0.5 Mbit/s; cut at a round trip of 600 ms. Only DR lost: cut or paused. | No command failed. |
| A rolling restart, a script that ran into its limit, a new certificate, `peer pause` and `witness remove` | No command failed. |
| The whole primary paused for 4.5 s | 8 commands were refused as it woke, as designed. |
| Branches at both sites | They served throughout. |
| 160 following clients that were idle, blocked or in the middle of a command | All were closed when the lease ran out. Local users stayed connected. |

## Not tried

Three sites and clocks that drift ran only in the simulator. No real process saw a one-way cut, lost packets, or more than three logs. The lag with a witness was not measured.

## The tests that the author changed

None was weakened. `Crowd` passes `--unfenced` only where it already forced a promotion to end a story, and that flag does nothing without a witness. The other changes only add.
