#pragma once

#include "cluster/cluster.h"
#include "cluster/detector_options.h"

namespace harbor {

// Yields the generation that the node has joined.
struct Ping {
  static constexpr std::string_view kMethod = "cluster.ping";
  using Reply = uint32_t;

  // The answer waits this long. A ping is then always under way, and fails the moment a node dies.
  uint32_t hold_ms = 0;
  HARBOR_FIELDS(hold_ms);
};

Task<uint32_t> AnswerPing(const Cluster& cluster, Ping ping);

// Keeps each member's `up` current. Every node pings the next few in id order and marks them down
// in etcd, so a killed node is noticed without waiting out a lease. Being wrong costs only time.
class Detector {
 public:
  Detector(Cluster& cluster, DetectorOptions options) : cluster_(cluster), options_(options) {}

  // Ends on meeting a node of a later generation.
  Task<> Run();

 private:
  const Member& Self() const { return *cluster_.view().Find(cluster_.self()); }
  std::optional<NodeId> Successor(size_t place) const;
  Task<> WatchSuccessor(size_t place);
  Task<> MarkDown(Member member, MetaStore::Revision revision);
  Task<> DisputeBeingDown();
  Task<bool> ReachesOthers();

  Cluster& cluster_;
  DetectorOptions options_;
};

}  // namespace harbor
