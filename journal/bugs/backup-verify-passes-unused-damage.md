# One cut pack, and one lost list of horizons, passed `backup verify`

**Found by** a model that damaged a backup in 92 ways.

**Showed** `verify` found nothing after those two changes.

**Cause** No restore needs such bytes. A pack stays until all of its logs are pruned, so it may end in a part of a dropped chain. Manifests that are written after a prune leave the dropped chains out, so the horizons then add nothing. The damaged backup itself was not examined; both cases were made again.

**Fix** None was needed. `verify` now also reads the manifests that no chain leads through, since the default restore may.

**Test** `DamagedBackups.WhatVerifyPassesOverIsNeededByNoRestore` makes both cases, and restores exactly. It passed before too.
