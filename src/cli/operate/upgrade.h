#pragma once

// Raising a cluster's level to the ceiling of the operator's command. See core/base/level.h.

#include "cli/operate/site.h"
#include "cluster/members/records/levels.h"

namespace harbor {

struct PeerLevels {
  std::string name;
  std::optional<Levels> levels;  // None if it does not answer.
};

struct UpgradeStatus {
  FormatLevel level{};
  FormatLevel target{};
  std::map<FormatLevel, std::vector<std::string>> nodes;  // By ceiling, without the evicted.
  std::vector<PeerLevels> peers;
  // What keeps the level from rising, each with its remedy.
  std::vector<std::string> obstacles;
};

// `ignore_peers` leaves out the obstacles that they are.
Task<UpgradeStatus> SurveyUpgrade(Site& site, bool ignore_peers = false);

// Returns once every log has bound the level, and yields the status from before. Throws kRefused
// with the obstacles. Safe to run again.
Task<UpgradeStatus> FinalizeUpgrade(Site& site, bool ignore_peers = false);

}  // namespace harbor
