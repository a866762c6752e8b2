# A restart handed a slow filler the reserve's file

**Found by** a model testing the fixes.

**Showed** Nodes that restarted with little room removed the file, the filler took its room, and no delete succeeded.

**Cause** That another program had taken room was known only in memory.

**Fix** A node that starts with little room assumes so.

**Test** `BallastTest.OutlastsASlowProgramAcrossARestart`.
