# Below full width, seconds of acknowledged keys gave errors

**Found by** a model that tested real processes.

**Showed** One node of three was killed, and another restarted. Up to 670 acknowledged keys were said to be on too few disks, where 0.3.0 withheld 3 or 4.

**Cause** A torn stripe joined many landed batches with one that had not landed. The heir withheld the keys of that whole run.

**Fix** It withholds only those from the first unsure entry on.

**Test** `UnsureKeys.LeaveOutTheSurePartOfARun`, which failed before.
