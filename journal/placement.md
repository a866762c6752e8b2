# Which nodes hold an extent together

**Problem.** Few groups make it unlikely that five failures hit one group. Many groups let all survivors share a rebuild.
8 TB in 4 hours at 28 MB/s a helper allows the busiest helper 1.4 times an even share.

Simulated by `tools/placement_risk.py`: 200 nodes of 8 TB in 20 racks, 4,000 trials for each burst. "Fullest" and "busiest" are
multiples of the mean. The last three columns are chances of losing any data. The hours are for Hitchhiker; with
[layered piggybacks](table-coding.md#layered-piggybacks) they are a third fewer.

| Placement | Groups | Fullest node | Busiest helper | Rebuild, h | 5 at once | 10 at once | Rack and 2 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 10 shuffles, 4 a rack | 150 | 1.24 | 5.42 | 15.4 | 0.01% | 2.5% | 2.8% |
| 100 shuffles, 4 a rack | 1,500 | 1.06 | 2.19 | 6.2 | 0.12% | 21.9% | 33.5% |
| 500 shuffles, 4 a rack | 7,500 | 1.03 | 1.50 | 4.3 | 0.59% | 69.2% | 91.3% |
| 1 pattern, 2 a rack | 200 | 1.21 | 2.77 | 7.9 | 0.02% | 3.3% | 0 |
| 4 patterns, 4 a rack | 800 | 1.02 | 1.37 | 3.9 | 0.06% | 11.9% | 20.3% |
| 4 patterns, 2 a rack | 800 | 1.09 | 1.78 | 5.1 | 0.06% | 13.2% | 0 |
| **8 patterns, 2 a rack** | 1,600 | 1.06 | 1.45 | 4.1 | 0.13% | 23.6% | 0 |
| 16 patterns, 2 a rack | 3,200 | 1.05 | 1.31 | 3.7 | 0.25% | 40.6% | 0 |

**Wrong guess:** the first version cut 10 shuffles of the nodes into runs (the parent of commit 3bdb501). It looked wide enough, and
would have taken 15 hours. Random groups are uneven, so shuffles need 7,500 of them to do what 1,600 designed ones do.

Independent failures lose data at 1e-12 a year or less in every row, so only bursts decide. We chose 2 a rack although 4 is more
even, since a rack's outage is the likeliest burst, and with 4 it leaves some stripes no margin.

**Failed:** replacing a node that crowds a rack by its neighbour on the ring. Neighbours then shared too many groups, and the busiest
helper of 8 patterns had 1.68. Each group now has stand-ins of its own.

## Where a rebuilt copy goes

At first, to any node outside the group. On 18 nodes, a node that came back empty then got a fifth of its copies back, and after two
dozen such restarts the last four held 2 to 11 MB each, down from 70. Rebuilding in place keeps disks level and
groups whole, but 8 TB through one node would take days. So losses of up to 1 GiB are rebuilt in place, and larger ones anywhere. The
second adds groups, which the table leaves out.
