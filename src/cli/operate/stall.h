#pragma once

#include <set>

#include "cli/operate/site.h"

namespace harbor {

// Takeovers that cannot tell whether a stripe was committed, until nodes that are down are started
// or evicted.
struct Stall {
  std::set<LogId> logs;
  std::set<std::string> nodes;
  std::map<LogId, std::string> lost;  // The problems of the logs that have lost committed data.
  std::set<LogId> seeding;            // These are open, but serve no reads yet.
  std::string shortage;  // If too few nodes run to write a stripe: how many, and what to do.
};

// Waits until every log is open, or until some need the operator.
Task<Stall> AwaitLogsUnlessStalled(Site& site, Duration patience);

}  // namespace harbor
