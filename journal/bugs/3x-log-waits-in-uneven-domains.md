# A 3x log waits after a power cut of six nodes in uneven domains (open)

**Found by** a model testing [commits on five of six holders](3x-log-waits-after-a-power-cut.md).

**Showed** Six nodes in failure domains of 3, 2 and 1 lost power, and two stayed off. Every log waited for them, and `status` had given no warning. No data was lost.
One simulated log waited for 14 of the 15 pairs that can stay off, and for all 15 in domains of 4, 1 and 1.

**Cause** The limit of two holders in a domain applies to extra holders too. An open extent gets five there, and four in domains of 4, 1 and 1.

**Fix** None. If both absent nodes are outside the largest domain, which is 3 of the 15 pairs, none can keep the other promises.
Call the domains a, b and c, from the largest down, and let one node of b be late. No commit may wait for it or for etcd, so a write is acknowledged without it.
Then the power fails, the disks of a lose that write, and the other two nodes stay off. That is the loss of one domain, which Harbor must bear, and the two that are off have the write.
But the four that answer are byte for byte as if it had never been made. So a rule that opens the log in the harmless case loses the write in this one. With 4, 1 and 1 the same holds if either absent node is outside a, which is 9 pairs.

That proves nothing for the other 12 pairs, or the other 6. There a commit on five of six holders would leave a witness among the four that answer, whichever domain forgot.
A fix would need six holders in spite of the limit, and a takeover that counts domains as well as disks. That was not built.
Starting or evicting the absent nodes ends the wait.

**Test** `OpenBug.ALogWaitsAfterAPowerCutOfUnevenDomains` is expected to fail. `PowerCutOfSix.AtOnceInEvenDomainsLeavesTheLogWritable` is its control, and `PowerCutOfSix.LosesNoWriteThatAWholeDomainForgets` is the case above.

**Wrong guesses** Two, both taken back. Letting any extra holder exceed the limit lets a commit lie within one domain.
Doing that only beyond the fourth holder keeps every commit as widely spread as before. But the takeover still counted only disks, and the last test lost its acknowledged write.

**Cost** None.
