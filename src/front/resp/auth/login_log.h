#pragma once

#include "core/runtime/scope.h"
#include "front/resp/auth/users.h"

namespace harbor::resp {

// Logs failed logins: the first few of a minute one by one, and the rest as a count at its end.
class LoginLog {
 public:
  // `user` is null for an unknown name. That is not logged, since it may be a misplaced password.
  void NoteFailure(const std::string& address, const User* user);

 private:
  Task<> EndPeriod();

  uint64_t failures_ = 0;  // In this period.
  std::string last_address_;
  Scope scope_;
};

}  // namespace harbor::resp
