# Leaving an extent for a hiccup

**Problem.** At full size the worst log's lag passed 250 ms during rebuilds, while lag per write stayed near 110 ms. So a few logs at a
time were stalling. Two rounds of slowing and spacing [repair](repair-pace.md) had not cured it.

**How we knew the cause.** A build that logged every commit over 80 ms, with its last holder, ran on 140 + 70 nodes on 32 machines at
700,000 writes a second. A DR machine lost its disks every 20 s. Slow commits came in groups that shared a *pair* of machines, in both
directions, and lasted 80 to 300 ms. Neither machine was slow to anyone else, and there were none before the first rebuild. Each pair's
traffic shares one tunnel, of 40 MB/s for some pairs when idle, so commits stood behind repair's pieces whenever that path faltered.
Why it falters was not established; the tunnels' own TCP and the hosts' CPU limits are both suspects. Any network with a queue for each
path does the same, and with 14 holders and 400 logs some commit is always on the bad one.

| Option | Worst log's lag during rebuilds: p50, p90, p99, max ms | Rebuilds | Extents left a second |
| --- | --- | ---: | ---: |
| Wait 300 ms for any holder (65700d5) | 123, 191, 348, 768 | 8 | |
| `log.slow_holder = "60ms"` | 112, 152, 217, 312 | 4 | 5 |
| **Wait 300 ms, but move after 30 if the spare is ready and lacks the stragglers** | 108, 142, 213, 302 | 6 | 10, on DR |

One run each, in that order, on the same machines. Repair read 21 to 24 MB/s for each survivor in all three.

**Chosen:** the third. The second does as well here, but it makes the holder a suspect, moves even when there is nowhere better to go, and
has no bound; [at 300 ms that already caused storms](slow-holder.md). An early move blames nobody, and a node makes at most one a second,
or four at once. It needs nothing new of the protocol, since a writer could always leave an extent at any stripe.

**The price** is shorter log extents, and a directory edit for each. With fewer than twice k+m nodes the spare shares holders with the open
extent, so a small cluster gains less.

**Not built:** acknowledging on 13 of 14 blocks, which breaks the promise about any 4; and sending every commit to both extents, which doubles
the syncs.

**Wrong guess:** that busy machines were the cause. The busiest DR machine was at 65%, and no machine's own timer stalled by 60 ms.
