#include "front/server/users_in_force.h"

#include <spdlog/spdlog.h>

#include "front/config/recorded_users.h"
#include "node/joining/checked_file.h"

namespace harbor {
namespace {

constexpr uint8_t kUsersFileVersion = 1;
constexpr const char* kFile = "users";
constexpr Duration kRetryPause = 5s;

Task<ObeyedUsers> Read(std::shared_ptr<Disk> disk) {
  const Bytes record = co_await ReadCheckedFile(std::move(disk), kFile);
  co_return UnpackVersioned<ObeyedUsers>(kUsersFileVersion, "the file of users", record);
}

}  // namespace

UsersInForce::UsersInForce(std::vector<User> of_file, std::shared_ptr<Disk> disk, Apply apply)
    : of_file_(std::move(of_file)), disk_(std::move(disk)), apply_(std::move(apply)) {
  Compute();
}

bool UsersInForce::Compute() {
  std::vector<User> users = WithRecords(of_file_, obeyed_.records);
  const bool needs_login = needs_login_ || !users.empty() || !obeyed_.records.empty();
  if (users == users_ && needs_login == needs_login_) return false;
  users_ = std::move(users);
  needs_login_ = needs_login;
  return true;
}

Task<> UsersInForce::Load() {
  Result<ObeyedUsers> saved = co_await Try(Read(disk_));
  if (saved.ok()) obeyed_ = std::move(*saved);
  Compute();
}

void UsersInForce::SetFile(std::vector<User> users) {
  of_file_ = std::move(users);
  if (core_ != nullptr) core_->SetFileUsers(AccountsOf(of_file_));
  Update();
}

void UsersInForce::Follow(Core& core) {
  core_ = &core;
  core.SetFileUsers(AccountsOf(of_file_));
  scope_.Spawn(KeepSaving(obeyed_));
  obeyed_.Follow(core.cluster().settings());
  Update();
  scope_.Spawn(KeepFollowing());
}

void UsersInForce::Update() {
  changed_.Notify();
  if (!Compute()) return;
  apply_();
  spdlog::info("loaded the changed users; there are {}", users_.size());
}

Task<> UsersInForce::KeepFollowing() {
  Cluster& cluster = core_->cluster();
  for (std::pair<uint32_t, uint64_t> seen;; co_await cluster.changed().Wait()) {
    const Settings& settings = cluster.settings();
    const std::pair now(settings.generation, settings.version);
    if (settings.version == 0 || std::exchange(seen, now) == now) continue;
    obeyed_.Follow(settings);
    Update();
  }
}

Task<> UsersInForce::KeepSaving(ObeyedUsers saved) {
  while (true) {
    // The release before does not know the file, and no record is made while it may return.
    while (obeyed_ == saved || (obeyed_.records.empty() && saved.records.empty())) {
      co_await changed_.Wait();
    }
    const ObeyedUsers next = obeyed_;
    if ((co_await Try(WriteCheckedFile(disk_, kFile, PackVersioned(kUsersFileVersion, next))))
            .ok()) {
      saved = next;
    } else {
      co_await Sleep(kRetryPause);
    }
  }
}

}  // namespace harbor
