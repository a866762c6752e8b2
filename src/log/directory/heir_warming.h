#pragma once

// Before a planned handoff, the heir fetches the filters and indexes of the log's tables.

#include "log/directory/directory.h"
#include "log/state/engine.h"

namespace harbor {

// Some of a log's tables. Answers once the heir has what it can get of them.
struct WarmTables {
  static constexpr std::string_view kMethod = "node.warm";
  using Reply = Empty;

  LogId log{};
  StoredFiles tables;
  std::vector<Extent> extents;
  HARBOR_FIELDS(log, tables, extents);
};

// For the owner, which serves meanwhile. Newest tables first, for some minutes at most, or for some
// seconds once this node is unfit to own the log. Never throws.
Task<> WarmHeir(Cluster& cluster, LogId log, const Directory& directory, NodeId heir);

Task<Empty> OnWarmTables(Cluster& cluster, EngineFactory& engines, WarmTables request);

}  // namespace harbor
