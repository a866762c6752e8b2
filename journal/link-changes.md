# A link that becomes longer, and a peer whose nodes change

## The window

**Problem.** The window took the shortest round trip that it had ever seen for the link's own. After a lasting rise from
40 to 190 ms, the extra 150 ms looked like a queue, and each log settled at about 1.3 MB/s for good.

Figures are from the model in `mirror/window_test.cc`: logs with endless backlogs behind one queue.

| Option | Share of the link used at 190 ms, 8 logs | Longest trip, 40 logs on 5 MB/s | Other |
| --- | --- | --- | --- |
| The shortest ever (a12d0b9) | 0.17 | 1.6 s | |
| Drain until the estimated queue is gone; trust the last receipt | not noted | 14.9 s, from a cold start | One log that takes a queue for distance stops draining, and spoils the others' drains. |
| Drain while receipts are slow by the present estimate, and once more to confirm | 0.99 | 5.2 s, from a cold start | After a fall from 600 to 20 ms, a queue of 340 ms stays. |
| **Drain while the window is in use and receipts are slow by the shortest ever** | 0.89 | 1.6 s | |

On a local pair with one log at 10,000 writes/s, 18 s after `harbor link --rtt-ms 190`, the lag was 4.8 s and growing on a12d0b9,
and 210 ms now. One run each, on three shared cores.

**Not built.** The shortest of the last few seconds, with no drain: under a backlog the queue never empties, so each
period would add its queue to the next one's estimate.

**Cost.** A drain idles a full link for about two round trips in 4 s: 1.5% at 40 ms, 11% at 190 ms, 20% at 300 ms. Logs
without a backlog never drain. A result above 1 s is ignored, which bounds the harm when drains fail, as with clocks
that disagree. The case of 40 logs on 5 MB/s is sensitive: close variants of the rule gave 2.8 to 3.8 s.

## The other controllers

| Controller | Finding |
| --- | --- |
| `Intake` | Had the flaw. Its usual time ignored slow pieces, so once all helpers were five times slower it never moved. |
| `SeedWindow`, `WaveWindow`, `ByteWindow`, the shipper's patience | Compare each time with a constant, and remember no best. They are not this mechanism. |
| `DiskWatch` | Compares with other nodes now. |
| `Pacer` | Compares lag with `repair.lag_target`. On a link longer than that, repair keeps to its floor until the setting is raised. |

## Peer addresses

**Problem.** Addresses learned from a peer were kept in memory only, so a restart forgot them.

**Chosen.** The owner of log 0 asks the entry's addresses every 2 s, and rewrites the entry when fewer than six, or fewer
than all of a smaller cluster, are live. That needs no new record or message. Rewriting at every change would restart
all shippers at each restart of a peer's node. `rejoin` and `switchover` refresh the entry from the peer's own etcd.

A standby's record of its source needed no change: it is written with each term, and names the term's owner.

**Left.** If every named node is replaced while the sites cannot talk, the operator must give new addresses.
