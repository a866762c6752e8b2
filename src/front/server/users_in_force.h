#pragma once

#include "cluster/members/records/user_rules.h"
#include "core/runtime/disk.h"
#include "front/resp/auth/users.h"
#include "node/core.h"

namespace harbor {

// A node's users: those of its file, overridden by those that its cluster has recorded.
class UsersInForce {
 public:
  using Apply = std::function<void(const std::vector<User>&)>;

  // Calls `apply` at each change.
  UsersInForce(std::vector<User> of_file, std::shared_ptr<Disk> disk, Apply apply);

  const std::vector<User>& users() const { return users_; }

  // Takes the records that the node last saw, since etcd may be down.
  Task<> Load();
  void SetFile(std::vector<User> users);
  // Takes its records now, and then as they change. It must outlive this.
  void Follow(Core& core);

 private:
  void Update();
  Task<> KeepFollowing();
  Task<> KeepSaving(ObeyedUsers saved);

  std::vector<User> of_file_;
  const std::shared_ptr<Disk> disk_;
  const Apply apply_;
  ObeyedUsers obeyed_;
  std::vector<User> users_;
  Core* core_ = nullptr;
  Signal changed_;
  Scope scope_;
};

}  // namespace harbor
