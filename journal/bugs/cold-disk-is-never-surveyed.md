# A disk that is slow to list was never surveyed, and made `recover` fail

**Found by** a model simulating a node with millions of files: 8 s to list each folder.

**Showed** The logs' health stayed unknown for good. With all disks that slow, `recover` said that no node holds any blocks.

**Cause** A survey waited 10 s for a listing, and `recover` 5 s, and each new try began the listing again. `recover` also took a disk that was busy with another listing for one that had failed.

**Fix** An owner doubles its patience with a node after each time-out, up to 160 s. `recover` waits 3 minutes for a listing, and asks a busy disk again.

**Test** `ColdDisks.AreSurveyedInTheEnd` and `ColdDisks.OnlySlowARecoverDown`.
