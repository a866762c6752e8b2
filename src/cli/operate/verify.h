#pragma once

#include <set>

#include "cli/operate/site.h"

namespace harbor {

struct LogComparison {
  Position position = 0;
  Filter filter;  // No other key was compared.
  uint64_t rows = 0;
  uint64_t ranges_differing = 0;
  std::set<Bytes> keys;  // That differ; at most kMaxKeysNamed.
};

constexpr size_t kMaxKeysNamed = 1000;

// Compares one log's state in two clusters at one position, within the keys that `peer` holds.
// Only hashes travel, and the keys of ranges that differ. Throws kRefused for a fork.
Task<LogComparison> CompareLog(Site& site, Site& peer, LogId log);

}  // namespace harbor
