# A restart on a full disk lost the lent part of the reserve

**Found by** a model attacking the fixes for full disks.

**Showed** Another program filled each node's disk, while the nodes were killed and restarted in turn. In two runs of four, 750 of 1,000 keys were then deleted, but no merge fitted and writes stayed refused.

**Cause** On a nearly full disk a node wanted no more of the file `reserve` than it had had, and after a restart it knew only the file's present size. So room that the file had lent was never taken back, and the other program got it.

**Fix** A node that stores a reserve's worth and finds the file, even empty, wants at least five eighths of a reserve in it. As before, it takes only what it removes itself, or what is free beyond a reserve. The same case then passed six runs of six.

**Cost** None that was seen. What a node removes before it has counted its blocks is still not taken back.

**Test** `BallastTest.TakesBackWhatItHadLentBeforeARestart`, which failed before.
