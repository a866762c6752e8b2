# What a rebuild does not do, and which tests reach it

| Saving | Checked by | Where it stops |
| --- | --- | --- |
| Several lost blocks of a stripe come from one set of reads | `Rebuild.FourLostBlocksComeFromOneSetOfReads`; `bench/repair.py` | A block on a node that is down, but not yet for `repair.delay`, is left out. |
| Extents that are about to go are left to go | `Rebuild.FadingExtentsAreLeftToGoUnlessTheirMarginIsThin`, over a made-up directory; `Fading.EntriesThatOnlyTheRetentionKeepsAreNotRebuilt`, over a real one: 0 log extents rebuilt, and 106 when a peer needs them | They wait 10 s and go last, so a small loss under a long retention is rebuilt anyway. |
| It stops when the node comes back whole | `Rebuild.ItStopsWhenTheNodeComesBackWhole` | Rebuilds that have started finish. |

Inputs of a running compaction are not skipped. The engine would have to report them, a checkpoint usually still needs them afterwards,
and they are a few hundred MB of a node's terabytes. Extents are rebuilt in a shuffled order, so a short-lived table is usually gone
before its turn. This was reasoned, not measured.

## Do the random tests reach the piggybacks?

A decode that goes wrong fails the writer's checksum and falls back, so passing says nothing about which path ran. We added a line to
`CellReader::ReadWithout`, for one run, that logged the first and the last plan of each rebuild of a piggybacked extent.

| | `harbor_sim --count 1000`, all codes | Of those, (10,4) | `harbor chaos --seconds 60 --seed 1` |
| --- | ---: | ---: | ---: |
| The short way, with fewer than k blocks' worth of reads | 793 | 81 | 151 |
| Began the short way, and fell back since a helper was damaged | 190 | 52 | 20 |
| The same, since a helper was missing or slow | 33 | 13 | 19 |
| k whole blocks from the start, for one copy | 411 | 15 | 52 |
| The same, for several copies at once | 176 | 67 | 28 |
| A plain copy, for a drain or a move | 350 | 49 | 0 |

Both reach the short way and both fallbacks. Chaos drains no node; `tests/processes/test_repair.py` and `tests/processes/test_rebalance.py` cover that on real
processes. Neither met a helper whose bytes pass their own checksum and yet are wrong, which only
`Rebuild.AHelperThatIsIntactButWrongIsLeftOut` does.
