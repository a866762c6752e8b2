# A short dip disarmed the wait for the power cut that followed it

**Found by** a model testing [the wait for an uneven power cut](3x-log-waits-after-an-uneven-power-cut.md).

**Showed** Six of ten nodes were down for 3 s. Some 20 s after their return, seven died, and the other three 4 s later. Those three acknowledged about 150 writes on a narrow extent, and the log then waited for two of them. No data was lost.

**Cause** A site that stays short of nodes waits only once. Its shortage ended only after a minute with none, so the second counted as already waited out.

**Fix** A shortage also ends when the node opens an extent on all six holders.

**Test** `PowerCutAfterADip.IsOutwaitedAsTheFirstWas`, which failed before, and the weakening `WAIT_ONCE` of `testkit/model/narrowing.pml`.
