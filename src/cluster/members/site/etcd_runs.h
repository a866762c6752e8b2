#pragma once

#include "cluster/members/records/meta_store.h"
#include "core/runtime/shared_rounds.h"

namespace harbor {

// Follows the restarts of etcd's members. To put etcd back to a backup or a disk's snapshot, most
// of them must be restarted. So while most run on, it has forgotten nothing.
class EtcdRuns {
 public:
  // For each member, what tells its present run from all others. Empty if that is unknown.
  using Runs = std::vector<std::string>;

  explicit EtcdRuns(MetaStore& meta) : meta_(meta) {}

  // The last that each member told of.
  const Runs& known() const { return known_; }
  Signal& changed() { return changed_; }

  // Asks the members. Throws kUnreachable unless most answer.
  Task<> Refresh();
  // Whether most members say, after this call, that they are still in those runs. Throws likewise.
  Task<bool> MostAreStill(Runs earlier);
  // Refreshes once a minute.
  Task<> Follow();

 private:
  Task<> AskMembers();

  MetaStore& meta_;
  Runs known_;
  Runs answered_;  // In the last round that most answered.
  Signal changed_;
  std::optional<SharedRounds> rounds_;
};

}  // namespace harbor
