#pragma once

// For directed tests in which more than m disks lose a sealed extent.

#include "testkit/simulator/scenario.h"

namespace harbor::simulate {

// Restarts a quiet site without any copy of the extent, or a journal that would bring one back.
void Lose(Site& site, const CopyId& extent);
std::optional<LogStatus> FindLost(Site& site, LogId log);
// As `harbor accept-loss` does it.
Result<Position> Accept(Scenario& scenario, Site& site, LogId log, AcceptedLoss loss);
DirectoryState StateOf(Scenario& scenario, Site& site, LogId log = Scenario::kLog);

}  // namespace harbor::simulate
