# A backup of logs that had stopped far apart succeeded

**Found by** a model that tested real processes.

**Showed** One log lagged by 68 s when the primary was lost. `backup run` on the standby succeeded, but the default restore went back 74 s in all logs, and lacked a confirmed write.

**Cause** The run was content once all logs stood still. A restore takes their ends only if those are also within a minute.

**Fix** The run judges by the restore's rule. It stores everything, fails, and names `--ends`.

**Test** `TakingBackups.ARunFailsIfTheLogsHaveStoppedFarApart`, which failed before.
