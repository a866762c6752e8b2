#pragma once

#include "cluster/members/site/joint_commits.h"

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

  // Tries until etcd answers, by itself or in `joint`. Throws kFenced.
  Task<> MovePointer(Bytes pointer, JointCommits* joint = nullptr);
  // Proves by a linearizable read that no one else has claimed the log. Throws kFenced, and etcd's
  // errors.
  Task<> Confirm() { return ConfirmBy(&Cluster::Commit); }
  // The same, in one call with this node's other logs. It may have to wait for theirs.
  Task<> ConfirmWithOthers() { return ConfirmBy(&Cluster::CommitWithOthers); }
  // Ends the claim, and names the node that should claim next.
  Task<> HandTo(NodeId node);

 private:
  Claim(Cluster& cluster, LogId log, Epoch epoch) : cluster_(&cluster), log_(log), epoch_(epoch) {}
  Task<> ConfirmBy(Task<MetaStore::Outcome> (Cluster::*commit)(MetaStore::Transaction));
  void CheckOwner(const MetaStore::Record& owner) const;

  Cluster* cluster_;
  LogId log_;
  Epoch epoch_;
  bool is_seized_ = false;
  EtcdRuns::Runs etcd_runs_;
  MetaStore::Revision owner_revision_ = 0;
  MetaStore::Record pointer_;
};

}  // namespace harbor
