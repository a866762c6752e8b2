# A recovered standby served on after its stream turned out to have had more

**Found by** a model that tested real processes.

**Showed** etcd was lost, and all disks but one went back to a backup. That node returned after `recover`, and its stream was stopped. The logs went on, and answered nil for 2,300 confirmed keys.

**Cause** [The fix for primaries](late-blocks-of-a-stream-stop-no-log.md) recorded the streams of a log's own grant only.

**Fix** It records those of any grant.

**Test** `LateStreamBlocks.StopAStandbysLogsToo`, which failed before.
