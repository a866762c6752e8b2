# Testing the last three fixes of 0.5.0

A model that wrote none of them read the fixes of [waits](bugs/wait-takes-a-receipt-from-before-its-call.md), of [the heir's runs](bugs/cut-off-node-vouches-for-an-ended-pact.md) and of [`keys rewrite`](bugs/going-back-stores-erased-names-again.md), and provoked what it read on real processes.
The program was ce11f9a7's. "Before" is 1dd3bdd6's, which lacks the first two fixes. Each case ran once unless it says otherwise, on three cores of an overloaded machine.

It found no loss and no wrong answer. It found three regressions, all open. None is a reason to revert, since each revert brings back a wrong answer.

## Finds

| Find | Before | Cause |
| --- | --- | --- |
| The heir's nodes crash if one member is taken out of its file and the nodes restart in turn. That ended 15 of 15 nodes, and then 4 of 5. None ended if the file was left alone, or if all restarted together. | None ended, and DR promoted itself. | A node learns a run from another, with one entry for each member in that one's file. `EtcdRuns::MostAreStill` indexes its own shorter list with those, and `std::out_of_range` ends it. The next node takes charge with the same run. |
| One of the heir's three etcd members is down, and one other restarts as the primary dies. DR does not promote itself, and `promote` needs `--unfenced`, even once the first is back. That happened twice. With all three up it promotes in 7.2 s. | It promoted in 7.2 s. | Most members must answer in their old runs, so one that is down counts as restarted. The manual speaks only of most restarting together. |
| On a primary that cannot commit, with a round trip of 1 s, `WAIT 1 6000` answered 0 three times of three. `HARBOR.WAIT` answered 1 in 1.2 s. | Both answered 1 in 1.2 s. | The fix's author predicted it. Each poll draws a new number before the last one's probe is back. |

[The crash is fixed](bugs/heir-crashes-when-etcd-shrinks.md). The manual has no procedure that changes the number of etcd's members, but `config check` accepts the shorter file. By reading, a longer file can end the nodes that have not yet restarted.
The likely fix is that `MostAreStill` answers false for a list of another length, so that a new run and a new pact follow. It was not built, since the code was frozen. No test in the tree covers these three.

## What held

| Waits, with a round trip of 80 ms | Result |
| --- | --- |
| The owner is paused with a receipt on its way, the link is cut, and the waits are sent | `HARBOR.WAIT` and `WAIT` answer 0, three times of three. So they do with DR on 0.4.1. On 0.4.1 itself, `HARBOR.WAIT` answered 1 each time. |
| Idle logs; after a write, a handoff, a killed owner and a resumed peer; five waits of each form | 1, in 86 to 148 ms |
| A paused peer | 0, at the timeout |
| Half of the primary's nodes upgraded from 0.4.1, and then all, with DR on 0.4.1 | 1, in 83 to 167 ms. On 0.4.1 it took 82 to 131 ms. |
| A confirming user's `SET`, `GET` and `DEL` | 93 to 159 ms, and 279 ms for the first, with its login |
| A round trip of 1 s, on a healthy primary | 1, in 1.05 s at most |

| The heir's runs | Result |
| --- | --- |
| One node is paused, the others end the pact without the witness and are put back with etcd, and it wakes | `promote --force` is refused. Before, it said "The old primary is fenced", and both sites accepted a `SET`. |
| One etcd member and a log's owner die with the primary | DR promotes itself in 7.6 s. |
| All three members are emptied and replaced in turn, and one then dies with the primary | 8.2 s |
| An etcd of one member restarts, and the primary dies later | It is ready again after about 22 s, and promotes itself in 7.8 s. |
| It restarts as the primary dies | No promotion, as the manual says. |

| `keys rewrite` | Result |
| --- | --- |
| No peer, empty and under writes | It succeeds in 3 to 6 s. |
| Each site of a pair: idle, under 1,500 requests a second, after a switchover, and with a node down at each | It succeeds in 2 to 8 s. |
| A paused peer | It fails after 42 s and names the peer. After `peer resume` it succeeds in 4 s. |
| A promoted site whose old primary is dead | It fails after 38 s and names that site. After `peer remove` it succeeds in 1 s, and again after a rotation under writes. |

## The tests that changed

These were read, and not run. Each is as strict as the one that it replaced.

- `HarborWaitCoversOtherConnectionsWrites` and `AWriteRunsBehindAWaitAndALargeReply` still expect exact positions, higher by one entry for each wait. Their replies are the same.
- `ANodeThatWasCutOffAndRanOnVouchesForNoPactEither` has the expected failure's scenario, and now demands no promotion.
- `test_a_rejoin_stores_no_erased_name_under_the_new_key` keeps its limit. But its rejoin now follows a rewrite that succeeded with the link up, which passed before the fix too. So what guards the fix is its demand that the first rewrite fails.

## Not tried

Three sites, filtered peers, waits that name an entry or an era, a rewrite during a change of role or a seed, and decrypting the files again.
