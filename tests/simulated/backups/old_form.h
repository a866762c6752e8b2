#pragma once

// Rewrites a backup as earlier releases stored it. No cluster of this one writes below level 3.

#include "testkit/simulator/backup_fixture.h"

namespace harbor::simulate {

// Its chains have level 2 and no dating, and its index has only its id.
void RewriteAsLevel2(Backups& run);
// Gives its terms ids that tell nothing of losses. No agent can go on with its chains then.
void UnnameLosses(Backups& run);
// Both of those.
void RewriteAs040(Backups& run);

}  // namespace harbor::simulate
