# `status` left out the stripes of the copy from before a reseed

**Found by** a model that tested the operator's tools on real processes.

**Showed** The primary was lost during a reseed. Three disks were replaced in turn, each once `status` showed nothing to repair. That destroyed the only copy. `status` also advised dropping it.

**Cause** Only open branches counted, and this one never opens.

**Fix** Its stripes count too, and its advice names the export.

**Test** `ReportTest.TheCopyFromBeforeAReseedCountsForRepairAndIsNotCalledSpare`. Only the tester's script was seen to fail.

**Cost** None.
