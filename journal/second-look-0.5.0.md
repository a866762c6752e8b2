# A second look at late changes of 0.5.0

A model that wrote none of these changes made these verdicts by reading. It compiled nothing and ran none of their tests. It found no loss, wrong answer or crash, and one short stall.

## The stall

It was [reproduced and fixed](bugs/silent-lander-costs-a-quiet-node-two-seconds.md) later.

`CopyBudget` is repaid only by 5% of what is confirmed, and never by time. One copy of a 150 KiB batch therefore uses it up on a quiet node until about 2.7 MB more are confirmed.
The sink's copy needs that budget too, in `AwaitTurnAtSink`. If a lander falls silent meanwhile, any log of that node that has a batch there waits for its conversation's timeout, which is at least 2 s. Before 1af33878 the sink got its copy unconditionally.
Repaying by time too would end that, and so would always letting a log's oldest batch go.

## Changed tests

| Test | Verdict |
| --- | --- |
| `UnevenCatchUp.KeepsWhatAConsistentPromotionNeeds`, in d60ff191 | Accepted, with a reservation. The trimmer's wait of 25 s counts from when the disks are tight, and did not change. The old 80 s fell inside it only while log 0 was slow. The final check is the same, and a new one shows that log 0 is held back first. But that pins a lead of 1 s, where the author measured 7, and the start is still a fixed time. It should count from the holding back. With the old timing, `promote --consistent` is now refused, which is a known issue. |
| `HedgeBudget`'s, replaced by `CopyBudget`'s | As strict about the cap and the repayment. It does not try a quiet node. |
| `RateLimit.HoldingUpACopyIsNotTakenForThePeersSilence` | It now checks its claim directly. It no longer counts copies of large batches. |
| `in_namespaces`, `test_install.py`, `check.py` | Moved, added to, and deeper. A search that is cut short still fails. |
| `Crowd`'s final mending, with `unfenced` | Sound. A site that has used the flag is exempt from the fence's check from then on. |
| `OpenBug` renamed `StatedLimit` | The bodies are unchanged. |
| `JOIN_ON_BEST` with `LOSS`, and `true_answer` | As strict, since `LOSS` alone must hold. The property excuses less than it did. |
| `all_exported` | Stricter at each going back. `nothing_lost` covers the other steps. |

## Testers' fixes

| Commit | Verdict |
| --- | --- |
| 4960e568 | Sound. It changes when a checkpoint is taken, and not what may be trimmed. On full disks a checkpoint can again take a place in vain. |
| 71747ff9 | Sound. `replay` leaves out any line whose count of gaps differs from the fork's, in either direction. |
| 7c865396, bf30970f | Sound. One only scans more logs, and the other only refuses more. |
| 01408266 | Sound. A stored 0 differs from an absent field, and 0.4.1 never stored it. Unknown arrears replace a known figure, so after a rollback 0.4.1 no longer waits for that figure. |
| 17cbfa8d | Sound. A chain that an agent of 0.4.1 begins at a standby which was raised to the floor gets no mark, and so is not doubted. |

## The shared window and detours

- **No call passes in another's name.** The door takes the signer from the connection, and the last node checks it again for the inner method. Only `mirror.` methods are passed on, and only once. A receiver cannot use a door, and no peer can call a `link.` method. The signer is as the door's files have it, so a right is gone only once every node has read that.
- **No receipt counts for another peer.** Each call over the link still names the peer whose certificate must answer, a door calls only its own members, and each call has its own reply.
- **No stuck log keeps the window.** Each sender always has an equal part, and may send one batch when it has none in flight. A share ends with its conversation, and gives back all that it holds.
