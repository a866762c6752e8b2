# Balancing handed logs back and forth

**Found by** a model, in the logs of [a run at a tenth of the size](../placing-by-load.md#the-tenth-of-050).

**Showed** A new map called for 13 moves. Within a second, logs 16 and 20 each went to a node, left it, and came back. Two of those owners never opened the log. That costs time, and no data.

**Cause** A plan is a sequence, whose later moves count on the earlier ones. But all began at once, and they ended in any order over two seconds. Every node plans anew after each, and sees only the moves that have ended.
So a machine that was to give and to take looked too full or too empty meanwhile. Log 20 left its machine before logs 15 and 29 came there, and a former owner with room is the preferred heir.

**Fix** `MovesToBegin` puts off a move that only evens out the load if an earlier move of the plan leaves its heir or comes to its owner. The same goes for their machines. A plan's first move never waits, and nor does a log that must leave.

The options were tried in a model of 200 changes of map on ten machines, in which a move takes 0.4 to 1.9 s. The plans had 1,320 moves.

| Rule | Moves made | Of a log that had just moved | Seconds until the last |
| --- | ---: | ---: | ---: |
| None | 1,566 | 120 | 2.3 |
| A log stays for 3 s | 1,486 | 47 | 2.6 |
| **No machine gives and takes at once** | 1,341 | 7 | 2.7 |
| One move for each machine at a time | 1,326 | 4 | 4.2 |

The model had the rule for machines alone. The code applies it to nodes too, so that moves within one machine still begin together.

**Test** `PlacingByLoad.MovesThatEndOutOfOrderSeldomMoveALogTwice`. Before, 137 of 1,584 moves were repeats, and now 12 of 1,346 are. The fix has not run on separate machines.

**Left** Nodes still do not see moves that are under way, so a log can move twice, above all if the map changes meanwhile. A keeper [now waits for its own moves](../keeper-on-noisy-hosts.md), but a new keeper does not. To end that, an owner would have to record its heir in etcd.

**Cost** A chain of moves takes a turn for each link, and a log that cannot move holds up the moves that count on it.
