#pragma once

#include "cluster/members/records/user_rules.h"
#include "core/runtime/disk.h"
#include "front/resp/auth/users.h"
#include "node/core.h"

namespace harbor {

// A node's users: those of its file, overridden by those that its cluster has recorded.
class UsersInForce {
 public:
  using Apply = std::function<void()>;

  // Calls `apply` at each change.
  UsersInForce(std::vector<User> of_file, std::shared_ptr<Disk> disk, Apply apply);

  // Has a port obey them.
  void ApplyTo(auto& port) const {
    if (needs_login_) port.RequireLogin();
    port.SetUsers(users_);
  }

  // Takes the records that the node last saw, since etcd may be down.
  Task<> Load();
  void SetFile(std::vector<User> users);
  // Takes its records now, and then as they change. It must outlive this.
  void Follow(Core& core);

 private:
  // Yields whether anything has changed.
  bool Compute();
  void Update();
  Task<> KeepFollowing();
  Task<> KeepSaving(ObeyedUsers saved);

  std::vector<User> of_file_;
  const std::shared_ptr<Disk> disk_;
  const Apply apply_;
  ObeyedUsers obeyed_;
  std::vector<User> users_;
  bool needs_login_ = false;  // There has been a user, or the cluster has recorded a removed one.
  Core* core_ = nullptr;
  Signal changed_;
  Scope scope_;
};

}  // namespace harbor
