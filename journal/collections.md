# Lists, sets, sorted sets and streams

**The problem.** A model tried twelve ordinary applications on 0.3.0. Eight failed, since Harbor had only strings and hashes; BullMQ alone lacked 25 commands and Lua's `cmsgpack`.
The study that followed proposed a typed header over a hash's rows, a reverse scan, and retries for blocked commands. It warned that `IsBookkeeping` hid every kind of effect from 10 on.

## One table of kinds

Encoding, applying, exports and `HARBOR.LOG` each listed the kinds, and each would have needed 27 more. Now `src/log/state/kinds.h` has one row for each, and a kind that is not marked as bookkeeping must have names, or the build fails.
Every effect that a primary writes passes one check of its level, for rolling upgrades to use.

The study proposed one new effect, with elements as hash fields. An export of lost writes would then have shown binary field names, and a row could not be explained without its header.
So each kind of member has its own effects, and its rows carry two bytes that no hash's row has. They still begin with `f`, so the engine's filters, range deletes and handling of deleted rows needed no change.

## Layouts

These were chosen by reasoning. The alternatives were not measured.

| Choice | Alternative | Why |
| --- | --- | --- |
| `LREM` leaves empty places. | Move the shorter side, as Kvrocks does. | Removing one job from a list of a million would ship half a million rows. The cost is that an index is counted while the list spans such a place. |
| A set fills places from 0, and its last member takes the place of one that goes. | Order members by hash, and seek to a random one. | I wrote that first. A small set with much turnover would have had every scan pass all its deleted rows, scattered where no skipping helps. Places double a set's rows, but a draw is fair and one lookup, and `SSCAN` needs no stored cursor. |
| A sorted set has a row by member and a row by score. | A tree of pages, with counts. | That gives ranks in logarithmic time, but each `ZADD` would ship pages. |
| Snapshots scan backwards. | A third row, in descending order. | Every `ZADD` would pay for it. |

Headers carry bounds: head and tail, lowest and highest score, first and last id. A scan of a queue therefore starts past what was popped.

## Blocking

A try is an ordinary request, so confirmation, unknown outcomes and redirection needed nothing new. A client joins the line only after a try has found nothing, and tries again at once if any entry came in between.
A header's count says how many to wake, so a push wakes one worker of twenty.

Redis serves a waiter within the pushing command. Doing so would put one client's reply in another's job, whose connection may close. The price is that a pop which is pipelined behind the push goes first.
Making newcomers queue behind a line would keep the line alive under load, and cost every pop a second try, so I left it.

## What testing found

- Two runs of 252,000 random commands differed from Redis 7.0.15 in the text of one error. Before that, the comparison found that pipelined `XREAD`s shared their ids.
- The same comparison crashed a node once, after a checkpoint. Going backwards, RocksDB asks for the prefix of a row before it checks the scan's bound, and our function threw for a row of another kind. My random engine test had always had members below the range.
- Valkey 7.2's tests showed that I had copied 7.0's wrong `lag` after trims. The comparison had passed it, since both were wrong alike.
  Those of its tests that still fail need 7.2's additions, commands or statistics that Harbor lacks, Redis's own steps for `~`, or service within the push. Its fuzz test of `XDEL` was too slow to finish, and the last few list tests did not run after one of fairness hung.
- A tester found that [a closed client could take an element](bugs/closed-client-takes-an-element.md).

## Speed

Commands a second by `bench/queues.py`: one log, 1,000 keys, 4,000 commands in flight, servers on 12 cores of a quiet machine, and `storage.memory` of 256 MiB. **Each figure is one run of 6 s.**
Lists began with 3 million elements of 100 bytes in all, sorted sets with a million members, and streams empty. So only the lists exceeded Harbor's memory at the start, and nothing exceeded the page cache or Kvrocks's.

| Load | Harbor | Kvrocks, syncing | Kvrocks, not syncing |
| --- | ---: | ---: | ---: |
| `ZADD` | 171,000 | 31,000 | 91,000 |
| `LPUSH` with `RPOP` | 68,000 | 27,000 | 115,000 |
| `XADD` | 277,000 | 29,000 | 119,000 |

Harbor's lists did 4,000 in the first fifth of the run and 116,000 in the last. I take the slow start to be the log's limit on intake after the fill, but did not confirm it.

| One key, one client | 10 elements | 1,000,000 |
| --- | ---: | ---: |
| `LPUSH` with `RPOP` | 97,000 | 96,000 |
| `ZADD` at a random score, with `ZPOPMIN` | 42,000 | 21,000 |

Ten million elements were tried only on the shared machine, whose load was 80 to 250 on 32 cores:

| One key, one client | 10 elements | 10,000,000 |
| --- | ---: | ---: |
| `LPUSH` with `RPOP`, for 10 s, at the higher load | 59,000 | 12,000 |
| The same, for 45 s | 98,000 | 83,000 |
| `ZRANGEBYSCORE` of five members, from a random score | 94,000 | 2,700 |

Nearly all of those ranges are cold, and one connection's scans wait for their blocks in turn, where its lookups are fetched side by side.
The longest run put 2.2 million elements through a queue, and did not slow. None put 100 million through.

The header that is fetched for a pop lacks the pops under way, so its hint names an element that is gone, and the log's turn reads the right one. Each batch now has the next blocks of its lists read ahead.
I could not show that this gains anything: on the shared machine one build ranged from 47,000 to 96,000, and the turn's share of CPU stayed at 25%.

What is left, by profile: a push and pop take about 8 µs of the turn, of which 5 are the element's lookup in cached blocks. Keeping a block's elements for the next pops would save most of that.
A pop of a sorted set spends most of its 25 µs or so in RocksDB's seek, also in the turn.
