# Runs went on adding to a chain of which the store had lost a pack

**Found by** a model testing backups on real processes.

**Showed** Each run succeeded, and `status` showed a fresh backup, but none of the new times could be restored.

**Cause** An agent looked only for each chain's first manifest.

**Fix** A round's seal in the index names its size and the round before it. The agent compares those with a listing, reads the manifests that disagree, and ends the chains that lack something. Changed bytes are still found only by `verify`.

**Test** `DamagedBackups.ARunTakesNewBasesOnceTheStoreHasLostSomething`, which failed before.

**Cost** Each run lists all objects. It reads each manifest of 0.4.0 that a growing chain may need.
