# Too many logs for the machine

**Problem.** `harbor chaos --logs 256 --seed 7 --seconds 40`, with 22 nodes on 4 cores and one disk, failed its check of progress in four runs of four.
[Bounding the alarms](slow-disks.md#when-every-disk-is-slow) had only halved the storms of moves.

**How we knew.** A temporary patch counted and timed every request, append and sync. It showed two causes.

- **Commits waited for the journal.** A side is reused once all its copies are synced, one after another, each with its folder. With 256 logs that took
  1.5 to 2 s on average, even in an idle pair. When the other side filled first, all commits on that node stopped. Every log then left it as slow,
  and each move made new copies to sync.
- **Flushes ran on a timer in each log, whatever the load.** Chaos sets it to 5 s. A flush of nothing but heartbeats costs an extent and about seven directory commits.

An idle pair with chaos's settings, one run each, beside a chaos run on other cores:

| | Before | With both cures |
| --- | ---: | ---: |
| Cores used by the nodes, of 4 | 3.3 | 2.5 |
| DR's appends a second: to logs, directories and tables | 3,570, 3,970, 620 | 3,610, 970, 160 |
| DR's syncs a second: of files and folders | 4,270, 1,310 | 2,970, 220 |
| The primary's longest wait for a free side | 1,014 ms | 0 |

Most of what remains is heartbeats, each with its own syncs. Under load they ride with other commits.

## Options

| Option | Result |
| --- | --- |
| **A lap outgrows its file while the other side is synced** (caf1cc3) | With 40 ms syncs and 128 logs, a simulated site answers 1,897 requests in 30 s and opens no extent; before both cures, 201 and 141. |
| A lap grows to 8 times its size | The primary still waited up to 2 s. The limit now follows the number of copies, so up to 128 of them never change a journal of the default size. |
| One `syncfs` for a side | Not built. It would also wait for everyone else's data on that file system. |
| **A node's timed flushes take turns, and rest nine times as long as they took** (d05b853) | The price is that an overloaded node trims quiet logs late: each of the primary's flushed about once in 7 minutes. So with 256 logs chaos now flushes far less. |

caf1cc3 also syncs a folder only for new copies, and has a scrub sync only what the journal still holds.

## What was left

| Seen | Cause | Cure |
| --- | --- | --- |
| Switchovers took up to 36 s, and their wait ends after 30 | They wait for a lag of 0.7 s. It was steady near 0.9 s, half of that spent on asking; 15 rounds of 128 got under. | A lag of up to 2.5 s will do once it stops falling (173e4e4). |
| After a stall of 2 s, the primary's logs moved 250 times a second for 12 s | Three of four nodes were suspects. Each move renewed a suspicion, which raised no alarm, so the wait never grew. | Such a relapse is an alarm (0f10172). In simulation, 219 extents are opened instead of 3,351, though 15% fewer requests are answered, since moves are cheap there. |
| A switchover failed in that storm | A primary that cannot commit has no lag, so it was paused, and could not bind its new role in time. | Each round first has every log bind new settings (e6520f7). |

**Wrong guess:** that switchover's polling made the lag. Letting the question wait at the standby gave median rounds of 780, 960 and 983 ms, against 879,
889 and 1,222, alternately. That is noise, so it was never committed.

## Every run

Two ran at a time, on separate cores of a machine whose disk was busy with other work. The load average was 50 to 270.

| Version | Seeds | Verdict | Left as slow |
| --- | --- | --- | --- |
| Before (81ccb11) | 7, 7 | **Both failed:** a checkpoint, and a switchover | not counted; 5,622 |
| Only the journal's cure | 7 | **Failed:** a checkpoint, while live nodes were marked down | 1,991 |
| Only the flushes' cure | 7 | Passed, in 7 minutes | 11,542 |
| Drafts of both | 7, 7, 7 | Passed | 1,242 to 3,677 |
| Both (755189d) | 7, 7, 8 | Passed | 2,106 to 2,774 |
| And a steady lag will do (173e4e4) | 7, 7, 7, 8, 9 | Passed | 1,295 to 5,062 |
| The same | 7 | **Failed:** the switchover above | 5,624 |
| **All cures** (e6520f7) | 7 five times, 8, 9, 10 | Passed, in 3 to 6 minutes | 1,435 to 7,556 |
| The same (0732fcf), beside the second run of 81ccb11 | 7 | Passed | 3,437 |

The pair is still saturated: a commit takes 200 to 300 ms. Chaos's recorded clients mostly give up after 150 ms, so most of their writes have unknown outcomes.
The slowest scrub took 115 s, and chaos allows a command 180. A stall that begins inside a switchover's pause still fails it, as it should.
