# The keeper on noisy hosts

**Problem.** [At a tenth of the size](placing-by-load.md#the-tenth-of-050), logs moved about 170 times in seven minutes, and some moves hurt. Yet a host with two thirds of its time stolen kept its logs for 40 s.
Stolen time rose with a host's own load, which the design had assumed that it does not.

## The model

`noisy_site_test.cc` runs the real survey, pacing and planner on hosts that are drawn to resemble them. There are 17, with 40 logs. The median host loses about 9% of its time, and spells last about half a minute.
A host that falls behind is still a tenth idle. A move takes 2 to 6 s, and puts its log 0.8 s behind. **There is no shunning, no lander and no failure, and none of the changes below has run where time is really stolen.**

A site is a standby for 140 s, and then promoted. Seven minutes later one host is starved. A *late* round is one of 2 s in which one log was over a second behind. The figures are means of 100 sites.

| Steady readings, one keeper | First 40 s: moves; late | Next 380 s: moves; late | The worst delay once a host is starved, s |
| --- | --- | --- | ---: |
| The map fixed at the promotion | 0.1; 8.8 | 0; 214 | 37 |
| Before | 2.3; 1.8 | 5.5; 63 | 21 |
| Only 1, time denied | 2.2; 0.9 | 5.5; 51 | 22 |
| Only 2, two readings | 1.7; 2.7 | 4.9; 70 | 15 |
| Only 3, a rest for queues | 2.3; 1.8 | 6.6; 46 | 12 |
| Only 4, waiting for moves | 2.2; 1.8 | 5.6; 65 | 21 |
| **All four** | 1.6; 1.6 | 6.3; 25 | 6 |

| Readings that vary by a factor of 1.8, and a new keeper every 76 s | First 40 s | Next 380 s | Starved, s | Logs moved twice in 6 s |
| --- | --- | --- | ---: | ---: |
| The map fixed | 0.2; 9.6 | 0; 198 | 30 | 0 |
| Before | 5.6; 3.9 | 43; 70 | 17 | 1.5 |
| Only 1 | 5.5; 3.5 | 50; 59 | 24 | 2.7 |
| Only 2 | 3.2; 8.2 | 27; 74 | 11 | 0.6 |
| Only 3 | 5.9; 3.8 | 49; 59 | 12 | 2.9 |
| Only 4 | 5.7; 4.3 | 43; 66 | 17 | 1.1 |
| **All four** | 2.9; 4.4 | 32; 52 | 8 | 0.7 |

Those are for stolen time that is proportional to a host's work. Where it was fixed, or went with the cube of the work, the four together had fewer late rounds in every column, and under half the worst delay.
Only the second table comes near the tenth's number of moves. In both, moves do better than a fixed map.

## What changed

1. **A machine's speed follows the share of what it asked for that was stolen.** Nothing is stolen from an idle core. So a standby's hosts, and a host that had been emptied, looked better than they were, and a starved one was forecast to be under 100% busy.
   A host counts as asking for at least half of its time. The price is about twice the moves on a standby with steady readings: 5.1 in its 140 s, against 2.5. A noisy standby is also forecast to need more cores.
2. **A host must have no time left in two readings,** and then the better one counts in full. Before, one counted by 70%, so spikes moved logs. The price is a reading's delay, which shows in the first 40 s.
3. **Queues have a rest of their own,** which is forgotten after 30 s without an urgent move. Before, every map lengthened one rest, so after four a starved host waited minutes. That may be what kept the tenth's host waiting, but its records do not say.
   A load that flees the moves is still chased at most 16 times an hour. One that waits half a minute before each flight is followed each time.
4. **Weights and speeds stay while the last map's moves are under way,** for up to 10 s. See below.

## With recorded stolen time

Afterwards, a later tenth gave 220 s of readings from 18 hosts of a standby. They replaced the drawn ones, with shifted starts. They vary more than the model's, and seem hardly to follow a host's own work: one host was 10% busy, with 55% stolen.
So these figures take stolen time as recorded, whatever the work. **The gains are smaller, and change 1 is not borne out.**

| First 40 s: moves; late. Next 380 s. Starved, s | One keeper | A new one every 76 s |
| --- | --- | --- |
| The map fixed | 0; 36. 0; 225. 32 | 0.2; 25. 0; 253. 31 |
| Before | 5.5; 14. 8.4; 242. 29 | 4.3; 12. 35; 133. 20 |
| Without change 1 | 4.9; 13. 13; 190. 19 | 3.9; 12. 35; 100. 14 |
| All four | 6.5; 12. 14; 209. 26 | 4.9; 11. 47; 95. 8 |

Where the recorded time was scaled with the work, the site lacked cores, and no variant differed clearly from another. So change 1 costs up to a third more moves on these hosts, for no clear gain, and it gains much on the drawn ones.
It is kept for now. Without it, one case of `AHostThatIsNewlyStarved...` takes 10.1 s against a limit of 10. Applying it only to starved hosts made more moves than either. A run on separate machines should decide.

## Logs that move twice, and refused writes

`bench/promoted.py --rate 190000` is above what its seven cores can do, so a handoff takes 2 to 7 s. In four runs of five the keeper published a second map 2 s after the first, before those moves had ended. Owners keep to the heir that they have begun to prepare, and several heirs passed their logs on at once.

One such run had 11,800 writes refused, and no error but `MOVED`. A trace of the client showed that they belonged to two logs, each of which came back to its owner within 50 ms of leaving.
The owner redirected the first writes of a pipeline meanwhile, and ran the later ones once it had the log again. A cluster library would send the first again. `harbor bench` must keep a log's writes in order to check them, so it counts them as refused.
No write was lost or wrongly answered. The 6,412 of [the earlier run](placing-by-load.md#a-node-that-falls-behind) fit this too, but that run left no trace.
A later tenth had 1,425 refused. Its record puts them all in one log, in the quarter of a second for which that log was away.

| At 190,000 a second, not all in turns | Before both | With the fix of redirects | And the keeper's changes |
| --- | --- | --- | --- |
| Moves after the promotion; of those, within 3 s of that log's last | 15; 3, 27; 6, 6; 0 | 21; 6, 18; 1 | 20; 0, 11; 0, 35; 7 |
| Write p99 after 10 s, s | 10.5, 16.1, 10.6 | 12.6, 8.1 | 10.0, 8.8, 13.4 |

**These show no gain in latency,** since that site has no room. All seven repeats of the last run came after a shunned node returned and became the keeper, which then knew of no moves to wait for. So logs can still bounce.
In the third run of the first column the slow node was marked down, and 10,272 writes had unknown outcomes.

## Heirs that seemed slow

That later tenth had the fix of redirects, and none of the changes above. Its promoted site had a write p99 of 5.5 s over the whole of one load, and 0.7 s over the next. No write was refused, and p99 grew by at most 1.4 s from one second to the next.
In the first, a map moved three logs in second 7. Their heirs were then about 80% busy with a tenth stolen, and caught up: p99 fell from 1.7 to 0.7 s. But in second 15 the next map took a log from each of the three, and a third map followed 2 s later, which said 237%.
Little was stolen from those heirs at first, so it fits that they counted as falling behind, which costs a fifth of a machine's speed at each reading. That is an inference, since the keeper's readings are not recorded. One other host had 45% stolen, and did need relief.

So **a node that has gained a log has five readings to catch up** before that counts. Stolen time still counts at once. A new keeper gives every owner the same time.
In `AnHeirHasTimeToCatchUpBeforeItCountsAsSlow` an heir gave a log away within 10 s, and now does so only later, if it is still behind. The tables above were made before this, and it has not been measured on real processes.

## What failed, or was left out

- **Remembering stolen time longer on a host that had shed logs.** It saved a tenth to a quarter of the late rounds, and needs more state than change 1.
- **Counting a host as starved from 16% idle, not 12.** It gained nothing.
- **Moving logs only off hosts that are over 80% busy.** It saved few moves, and cost time just after the promotion.
- **Forgetting the rest after 30 s without a queue.** A load that stayed at 92% reset it, and `ALoadThatFleesTheMovesIsChasedEverMoreSeldom` failed.
- **A new keeper that keeps the published speeds for eight readings** saved a fifth of the moves in the second table. It would delay a new site's first placement too, so it was left out.
- **Calling a move off if its heir would pass the log on.** Preparing an heir retires the log's grant for good, so that needs a way back first.

**Wrong guess:** that the keeper should rest longer. In the model its long rests cost more than its moves. But the model's moves are cheap: on the promoted site each cost its log 1.5 to 2.5 s.

## Left

- **The rests are the whole site's.** With ten times the hosts some host is always in trouble, so they grow to minutes. An earlier form of the model with changes 1 and 3 still had worst delays of 12 to 33 s at that size, against 22 to 40. Only shunning is quicker there. A rest for each machine is the next step.
- The pacing is still only in the keeper's memory, and new keepers cause most moves in the second table.
- A forecast lags a load that has just begun. In the later tenth it said 53% for a site whose busiest host had 5% left, and relieved that host after 8 s.
- On a connection that several logs share, redirects wait behind the other logs' replies. On a saturated node, 17,000 took 6 s even after [their fix](bugs/redirects-take-a-round-trip-each.md).
