# A few nodes that booted with wrong clocks moved the whole site's time

**Found by** a model testing clocks.

**Showed** Three of nine nodes booted with clocks two hours ahead, while the other six were paused for a second. Confirmed keys with an hour to live
then read nil on both sites. In simulation, clocks that were behind did the same.

**Cause** Any three starting nodes counted as a site that had booted, and waited only 50 ms for others. Running nodes then jumped to their neighbours'
median with no doubt, in either direction. A log that had raised its lead under a time that was behind jumped ahead when the right time came back.

**Fix** The clocks are taken only once most members have answered, and none of them knows better. Above 33 nodes, 32 stand for all. If a majority has
booted, its time is the only one: the others follow it, never the reverse, and their logs doubt the step as after any boot.

**Test** `Jump.UnderWhichSomeNodesBootBesidePausedOnesExpiresNoKey`. A longer run of it, with 4 to 7 nodes booting and 20 lengths of pause, passed too.

**Wrong guesses** Waiting only for members that are marked up fails under a longer pause, which marks them down. Letting the older time win loses keys
when the newer one was behind, since logs may have been written by it.

**Cost** After a whole site has booted, its primary serves only once more than half of its members are up; nodes that will not return must be evicted
for that. Silent nodes delay such a start by 0.8 s. Paused nodes could still [bring back the old time](paused-nodes-bring-back-the-old-time.md).
