#pragma once

#include "cluster/members/cluster.h"

namespace harbor {

// One epoch's right to a log, and the directory pointer that goes with it.
class Claim {
 public:
  // Wins the next epoch and reads the pointer, in one transaction. Throws kRefused if the view was
  // stale, and etcd's errors.
  static Task<Claim> Win(Cluster& cluster, LogId log);

  LogId log() const { return log_; }
  Epoch epoch() const { return epoch_; }
  // Whether etcd named another owner, or none, before.
  bool is_seized() const { return is_seized_; }
  // Those that were known before it was won.
  const EtcdRuns::Runs& etcd_runs() const { return etcd_runs_; }
  // Empty for a log that was never written. Throws kRefused if it is damaged or lost.
  const Bytes& pointer() const;

  // Tries until etcd answers. Throws kFenced.
  Task<> MovePointer(Bytes pointer);
  // Proves by a linearizable read that no one else has claimed the log. Throws kFenced, and etcd's
  // errors.
  Task<> Confirm();
  // Ends the claim, and names the node that should claim next.
  Task<> HandTo(NodeId node);

 private:
  Claim(Cluster& cluster, LogId log, Epoch epoch) : cluster_(&cluster), log_(log), epoch_(epoch) {}
  void CheckOwner(const MetaStore::Record& owner) const;

  Cluster* cluster_;
  LogId log_;
  Epoch epoch_;
  bool is_seized_ = false;
  EtcdRuns::Runs etcd_runs_;
  MetaStore::Revision owner_revision_ = 0;
  MetaStore::Record pointer_;
};

// A log that should change hands.
struct Move {
  LogId log{};
  NodeId from{};  // Its live owner, who lets go first; 0 if it has none.
  NodeId to{};
};

// Gives ownerless logs to the least loaded nodes, empties nodes that may not keep theirs, and then,
// if `balance`, evens out the rest. Every node gets the same plan from the same view, and the rest
// of a plan stays the same as its moves happen.
std::vector<Move> PlanMoves(const View& view, bool balance);

// The fit nodes that stand in, in this order, if a move's heir cannot claim the log.
std::vector<NodeId> StandIns(const View& view, const Move& move);

}  // namespace harbor
