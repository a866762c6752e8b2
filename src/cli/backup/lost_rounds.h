#pragma once

// A store that has lost all of its newest rounds is just what it was before them. But an agent
// moves each log's hold only after a round is stored, so the cluster knows better.

#include "cli/backup/contents.h"
#include "cli/operate/site.h"

namespace harbor {

// Yields a sentence if the store ends before the holds of these logs, or the site has none for it.
Task<std::optional<std::string>> FindLostRounds(Site& site, ObjectStore& store, LogRange logs);

// A store that keeps versions knows better too. Yields a sentence if it has deleted a round that is
// later than all that it still has of some log.
Task<std::optional<std::string>> FindDeletedRound(ObjectStore& store,
                                                  const BackupContents& contents);

}  // namespace harbor
