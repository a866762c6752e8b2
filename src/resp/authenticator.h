#pragma once

#include <vector>

#include "resp/users.h"
#include "runtime/future.h"

namespace harbor::resp {

// Checks passwords. The slow hash runs off the loop, one at a time, and a password that has passed
// once skips it. So guessing costs the node one core at most, and delays no returning user.
class Authenticator {
 public:
  // Throws kInvalid for a malformed hash.
  explicit Authenticator(const std::vector<User>& users);

  bool required() const { return !logins_.empty(); }
  // Null for a wrong password or an unknown user.
  Task<const User*> Check(BytesView name, BytesView password);

 private:
  struct Login {
    User user;
    Bytes proven;  // A quick hash of the right password, once it has been seen.
  };

  static Task<> Hash(Mutex::Guard turn, Bytes password, std::string hash, Future<bool> matches);

  std::vector<Login> logins_;
  Mutex hashing_;
  Scope scope_;
};

}  // namespace harbor::resp
