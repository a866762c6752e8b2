#include "front/resp/auth/login_log.h"

#include <spdlog/spdlog.h>

#include "core/runtime/signal.h"

namespace harbor::resp {
namespace {

constexpr uint64_t kLinesPerPeriod = 10;
constexpr Duration kPeriod = 1min;

}  // namespace

void LoginLog::NoteFailure(const std::string& address, const User* user) {
  if (++failures_ == 1) scope_.Spawn(EndPeriod());
  last_address_ = address;
  if (failures_ > kLinesPerPeriod) return;
  spdlog::warn("failed login from {}: {}", address,
               user != nullptr ? "wrong password for user " + user->name : "unknown user");
}

Task<> LoginLog::EndPeriod() {
  co_await Sleep(kPeriod);
  if (failures_ > kLinesPerPeriod) {
    spdlog::warn("{} more failed logins in the last minute, the latest from {}",
                 failures_ - kLinesPerPeriod, last_address_);
  }
  failures_ = 0;
}

}  // namespace harbor::resp
