# Testing the upgrade to 0.5.0, and old backups

A model that wrote none of it tested the floor, the roll from 0.4.1, and the new refusals of backups and imports. All runs used the real 0.4.1, as separate processes on one overloaded machine.
It did not build 0.4.0. For level 2, it ran 0.4.1 on the archive of 0.4.0.

## Found

Reading found the first two. The recorded loads found nothing.

| Find | State |
| --- | --- |
| [A drill entered a backup in three ways](bugs/drill-enters-a-backup-unnoted.md) | Two are fixed, and one is open. |
| [A chain that began at the floor hid a loss of 0.4.0](bugs/chain-at-the-floor-hides-a-loss.md) | Fixed. Two changes were each right alone. |
| [`outage` named no remedy in a mixed site](bugs/outage-names-no-remedy-in-a-mixed-site.md) | Fixed. |
| The rolling test failed once with `EXEC without MULTI`. | The test's client sent only the `EXEC` again when that was redirected. It now sends the whole transaction. |

## What held

| Run | Result |
| --- | --- |
| Eight recorded loads, with a minute or more of faults each. Each start of a node and each command took a release at random. Four ended in a disaster and a `rejoin`, and three finalized under the faults. | The checker found no violation, and no node ended by itself. |
| One operator's story: branches of both releases, a following agent of 0.4.1, switchovers and `recover` by each release's command in mixed sites, a power cut, all nodes back to 0.4.1, and then the finalizing. | Every key was right at each step. 0.4.1 restored the backup that 0.5.0 had continued. 0.5.0 restored it to its end and to eight of nine earlier times. It refused the last second before the power cut as ambiguous. |
| `SCAN` in that story | It gave errors from the first restarts until the finalizing, and all keys afterwards. It never gave only some. |
| The upgrade with one stop, under writes and with a branch. One node was upgraded too early. Then etcd was lost during the stop, or an old node was only paused and the primary was lost. | The early node exited and changed nothing. No acknowledged write was lost, and the branch kept its own. |
| The import's refusals, on Redis 7.0 | Each named its option, and left the source open. A refused cutover has already run `CONFIG REWRITE`, which the manual now says. |

## Sound data that is refused

- A backup of level 2 whose agent ran once at the primary needs a run there, or `--unfiltered`. The [proof by the term's writer](old-data-in-doubt.md#a-chain-that-changed-its-source) works only if a new term began in that run, so expect the refusal for most such backups.
- A promotion that came after the last run of 0.4.1's agent needs `--no-drill`, even in a plain pair.

## The changed tests

The model read the changes to tests that came with the floor, the backups and the import.

- The deleted tests all needed a log that is open below level 3, or dates as proof. Those that were expected to fail and now upgrade first assert the promise itself.
- The backups' cases of level 2 now rewrite a stored backup. That is weaker than a real writer, but the archives of 0.4.0 and 0.4.1 still restore in `test_old_backups.py`.
- Several promotions in `reign_date_test.cc` gained force. Those tests judge the order of reigns, and other tests judge the need for force.
- `OneThatHasHeardNoWordNeedsForce` now calls the pure function, and so no longer shows that `promote` reaches it in that state. Its neighbours do for other states.
- The import's harness gives both new options to every run. Three tests take them away again, so the refusals are still tested.
- The two replaced tests of a receiver's backup began it inside the drill. Nothing now tests that such a backup, or one that 0.4.1 took into a drill, cannot go on at the primary. The known issues list it.
