#pragma once

// `recover` closes every log before it reads the disks, and only its last step opens them again. So
// it first names a few nodes as its deputies, which finish its work if it falls silent.

#include "cluster/members/site/cluster.h"

namespace harbor {

// Repeated for as long as the command runs. Answered even by a node that cannot join.
struct RecoveryNotice {
  static constexpr std::string_view kMethod = "node.recovery_notice";
  using Reply = Empty;
  static constexpr Duration kInterval = 2s;

  uint32_t generation = 0;  // That the command is about to begin.
  uint32_t place = 0;       // Of the callee among the deputies.
  bool has_failed = false;  // The operator has been told, so the deputies do nothing.
  // Those of the command's file. A deputy's own may lack the nodes that have the latest writes.
  std::vector<Member> listed;
  HARBOR_FIELDS(generation, place, has_failed, listed);
};

class RecoveryDeputy {
 public:
  // Does what the command does without `--force`.
  using Recover = std::function<Task<>(std::vector<Member> listed)>;

  RecoveryDeputy(const Cluster& cluster, RpcServer& server, Recover recover);

 private:
  void Hear(const RecoveryNotice& notice);
  bool IsUnfinished() const;
  Task<> Run();

  const Cluster& cluster_;
  const Recover recover_;
  RecoveryNotice latest_;
  // In intervals, so that a node that was itself paused does not wake up and step in.
  uint32_t silence_ = 0;
  Signal heard_;
  Scope scope_;
};

}  // namespace harbor
