#pragma once

#include <deque>

#include "cluster/members/site/cluster.h"
#include "core/runtime/patience.h"
#include "storage/blocks/directory_listing.h"

namespace harbor {

// Lists copies on other nodes for all of this node's logs, with one call to each at a time.
class Listings {
 public:
  explicit Listings(Cluster& cluster) : cluster_(cluster) {}

  // As ListCopies. The listing begins after this does.
  Task<CopyList> List(NodeId node, LogId log);
  // The tables of all logs on each node, when it was last asked about any.
  const std::map<NodeId, uint64_t>& table_bytes() const { return table_bytes_; }

 private:
  struct Wanted {
    LogId log;
    Future<CopyList> list;
  };
  // A call to a process that has died must not hold up its successor's.
  using Process = std::pair<NodeId, Incarnation>;

  Task<> Fetch(Process process);
  Task<Result<std::vector<CopyList>>> Call(NodeId node, ListCopiesOfLogs request);

  Cluster& cluster_;
  std::map<Process, std::deque<Wanted>> wanted_;  // Each has a Fetch running.
  std::map<NodeId, Patience> patience_;           // A full disk that is cold needs minutes.
  std::map<NodeId, uint64_t> table_bytes_;
  Scope scope_;
};

}  // namespace harbor
