#pragma once

// A node that joins may bring a witness against a log that is open, which repair might not find for
// minutes. So it reports its directories to their logs' owners, until each has vetted them.

#include <deque>

#include "cluster/members/site/cluster.h"
#include "core/runtime/promise.h"
#include "storage/blocks/block_store.h"

namespace harbor {

// Answered once the log is open at the callee, and has found no witness among these copies.
struct ReportDirectories {
  static constexpr std::string_view kMethod = "census.report";
  using Reply = Empty;

  LogId log{};
  NodeId node{};
  CopyList list;
  HARBOR_FIELDS(log, node, list);
};

// The newcomer's side. Never ends.
Task<> ReportToOwners(Cluster& cluster, BlockStore& store);

// The owner's side: holds reports for a while, so that a log which is opening gets them at once.
class NewcomerDesk {
 public:
  struct Report {
    ReportDirectories request;
    Instant expires;
    Promise<Empty> answer;
  };

  NewcomerDesk(Cluster& cluster, RpcServer& server);

  // Waits for one. This node's view has its sender as up.
  Task<Report> Next(LogId log);

 private:
  Task<Empty> Hear(ReportDirectories request);
  void DropExpired();

  Cluster& cluster_;
  std::map<LogId, std::deque<Report>> reports_;  // Oldest first, and none is empty.
  Signal arrived_;
};

}  // namespace harbor
