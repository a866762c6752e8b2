# Seeding copies live rows, not a checkpoint

**Problem.** The starting design seeds from a checkpoint. A 2.75 TB log takes days over a shared link, both owners will
change many times meanwhile, and the peer may have a filter.

| Option | Against |
| --- | --- |
| Ship a checkpoint's table files | Cannot filter; ties the two sites to one RocksDB format; pins the files for days |
| Scan a checkpoint | Needs a second, read-only engine; pins the files for days |
| Scan fresh snapshots piece by piece, then replay the log from before the first | The copy is inexact until the log passes the last snapshot |

**Chosen:** the last; only it was built. Entries are blind writes, so replaying them over newer rows converges. All
the state of a seed is a row key and two positions in the sink's directory, so either side resumes after a handoff with
no protocol of its own. The cost is a period in which the copy must serve nothing and claim nothing.

**What failed.** The simulator found two ways through that period: a read that began on the empty standby and finished
on half a seed, and a trim that raced the seed's start.

**A hole in the rules.** They say that a copy records its filter, but not what a *promoted* filtered copy is. I left
the filter in place, and the independent check then lost data twice: new keys outside the filter were never shipped, and
`rejoin --reseed` wiped the old primary, which held the only copy of the filtered keys. A promoted copy now drops its
filter and remembers where it widened, and a more complete cluster may not follow it.

**Verify** needs no checkpoint either. The peer pins a snapshot, and the source rolls its own forward to that position
in memory, from the log.

## Pieces in flight

**Problem.** Seeding 4 million keys took 8 s, over a link that could carry them in 2. The source read a piece, sent it, and waited until the sink had loaded it, so each stage mostly idled.

Three runs each, in turns, on 7 cores of a shared machine (41c1aa4):

| Option | Seconds |
| --- | --- |
| One stage at a time | 7.5, 8.5, 8.0 |
| Read the next piece meanwhile | 5.9, 6.5, 6.0 |
| The same, with two in flight | 5.6, in one run |
| **The same, with three** | 4.7, 5.3, 4.9 |

Pieces overlap only once they have reached full size, which shows that the link is quick, and only up to 4 MiB as sent. So a slow link, or values that do not compress, get the second row.
The sink still refuses a piece that comes out of order, and the source then asks where to go on. We think that the sink's flush, for which it stops every 32 MiB, is the next limit.

`verify` had the same flaw: the peer hashed a stretch only after the source had. The source now works one stretch ahead. With 16 million keys that took 5.6 s in place of 8.3, and 8.0 in place of 11.1 with 4 nodes down (one run each).

## A few logs at a time

**Problem.** All logs seeded at once, and each kept every entry meanwhile. 800 TB takes 37 days over Tidewater's link, and a study of 0.4.1 put the kept entries at 4 to 8 TB a server.

| Option | Verdict |
| --- | --- |
| A limit on each node | A node has one log by default, so it limits nothing. |
| A fixed number in the site | With a quick link, 32 logs in fours would take eight times as long as before. |
| Tickets in etcd | They need an owner, an expiry and a format, for something that only decides when. |
| **Four lines, in which a log asks the one ahead** | Chosen. It goes when that one is done, or spends a fifth of its time reading. So seeds are added until the link holds them back. |

**The invariant.** A log that waits is trimmed only through an end that it had when its peer was empty and needed a seed. It is then just as if the peer had been added later. An empty log on a standby serves no reads and cannot be promoted, as before.

Three things were found on the way, all before any run.

- A former owner that is cut off hears nobody ahead, and would begin a seed from an end that its heir has trimmed. So an owner proves itself before its first piece, and a log trims only after a minute in line. `seed_line.pml` fails without either.
  **A first piece that is over a minute late can still do that.** No copy is then wrong, but the peer asks for a reseed.
- A confirming user's reply waits for the next piece of a seed, which would have been days away. Such a log does not wait. **A site with confirming users in every log therefore gains nothing.**
- A seed that only fails would have stopped its line for ever. It counts only while the peer takes its pieces.

The fifth is a guess, and no long seed was timed. Reading takes no time in the simulator, so only a unit test has a quick seed.

## The monitor of trims

The simulator's monitor excused every trim of a log numbered 4 or more whose peer was empty. It now wants evidence of a wait: the log's owner asked twice about the same log ahead of it, first at least a minute before.
Seeds 1 to 300 pass. With a planted trim that does not wait, the monitor fails `SeedsInLine.OneThatHasOnlyBegunToWaitKeepsItsEntries`.
It is still a little looser than the guarantee. The question names no asker, so it counts for all of that node's logs further down the line, and the evidence is never forgotten.
