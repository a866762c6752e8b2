# Restoring keys, and replaying an export

**The problem.** History could show a balance from before a bad deploy, but an operator had to write each one back. The writes that a disaster strands also had to be applied by hand.

A study by a model had read that [Aurora's backtrack](https://repost.aws/knowledge-center/aurora-mysql-cluster-backtrack) excludes replication across regions, and that [CockroachDB's standby](https://github.com/cockroachdb/docs/blob/0bfe9b2b69907bbec91a37506f9c1b39e2f5d47d/src/current/v23.2/cutover-replication.md) ends replication to go back.
It proposed writing forward instead: find the changed keys, read them from a branch, and have a script skip those that change meanwhile.

## Choices

Only the chosen options were built for these verbs, so the others have no figures.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| The way in | A Redis client with a script, as the study had it. Or the operator's calls to each log's owner. | The calls. They need no password, put keys of many slots in one commit, and run in the simulator. |
| Guarding a write | Compare a digest of the value. Or demand that no entry since some position has changed the key. | The position. A replay has no old value to compare, and a digest cannot guard a collection between its parts. The owner watches the keys, searches its log up to there outside its turn, and then writes. |
| One guard for imports too | Give an import the position, or a restore the digest. | Neither. A digest misses a write of the same value. By position, each of an import's copiers would search all the others' entries, and a part repeated after a takeover would start its key again. |
| Deadlines | As dates, or as the log's own times. | The log's times, which both sites share. By dates, a clock that has stepped a month ahead would delete what it restores. |
| A killed restore | Store its plan, or plan again. | Plan again, since restored keys drop out of it. The price is that a second run restores a key that the first skipped. |
| A large collection | Build it under another name, or in place. | In place. A rename writes every element again in one entry, so it would not fit. Readers see the parts arrive. |
| The branch's name | One for each run, or a fixed one. | Fixed, so the next run removes what a killed one left. Two restores cannot run at once. |
| A replay's fork | Guess it from the new primary's terms, or write it in the export. | The export. It leaves out heartbeats, so its first position does not tell the fork. The term also proves that the file is this cluster's. |
| A second replay | A marker key, a file of progress, or the log. | The log. An entry that equals the next lost write of all its keys is that write. That was wrong, and [marks replaced it](notes-in-entries.md). |

## Wrong guesses

I took it that a write which is replayed leaves the effects that it had. Random commands on every type gave the right values at once, but a second replay called about 200 of 32,746 writes conflicts.
A group's row can change only in a count that no export shows, so its replay had made no entry. It is now always written. Rows of a deleted stream had a like fault.

## Checks

Each of three weakened guards fails a simulated test: no watch, no search by the owner, and none by the command.

## Timings

All ran with 4 logs on one machine of 32 cores, at load averages of 45 to 110 from other work. [The manual of that time](results-before-0.5.0.md#undoing-a-bad-deploy) has the final figures.

| A million strings, in turns | Plan, s | Writes, s |
| --- | --- | --- |
| One call at a time for each log, of 1,024 keys | 6.9, 10.2, 11.2 | 11.3, 14.7, 14.6 |
| The same with 4,096 keys | 7.0, 8.4, 7.3 | 8.5, 11.2, 9.1 |
| The first again | 9.8, 13.0, 13.0 | 14.3, 11.0, 18.2 |
| Four comparisons at once, and a read beside each write | 6.3, 7.4, 5.9 | 12.0, 15.1, 12.4 |

The larger calls were not kept, since each would hold the log's turn four times as long. The gain of reading ahead is within the noise. The command took about 3 s of CPU for a million keys, which bounds one restore however many logs there are.

Beside one such restore, 5,000 payments a second had a write p99 of 25 ms and a worst lag p99 of 92 ms. Before and after it they had 22 and 16 ms, and 65 and 64 ms.
