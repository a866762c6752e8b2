#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "core/runtime/future.h"
#include "front/resp/auth/login_log.h"
#include "front/resp/auth/users.h"

namespace harbor::resp {

// Checks passwords. The slow hash runs off the loop, one at a time, and a password that has passed
// or lately failed skips it. So guessing costs the node one core at most and delays no returning
// user, and clients that keep trying an old password delay nobody.
class Authenticator {
 public:
  explicit Authenticator(std::vector<User> users) { SetUsers(std::move(users)); }

  // Throws kInvalid for a malformed hash. Once there has been a user, a login stays required.
  void SetUsers(std::vector<User> users);
  // Even if there has been no user.
  void RequireLogin() { required_ = true; }

  const std::vector<User>& users() const { return users_; }
  bool required() const { return required_; }
  // Empty for a wrong password or an unknown user, which is logged with the caller's `address`.
  Task<std::optional<User>> Check(BytesView name, BytesView password, std::string address);

 private:
  Task<std::optional<User>> Prove(BytesView name, BytesView password);
  // The user, if it has passed with this password before.
  std::optional<User> Recall(BytesView name, BytesView password) const;
  // What a login is remembered by, if it fails.
  Bytes FingerprintOf(BytesView name, BytesView password) const;
  bool IsDecided(BytesView name, BytesView password) const;
  Task<> Decide(Mutex::Guard turn, Bytes name, Bytes password, Future<> decided);

  std::vector<User> users_;
  bool required_ = false;
  // For a stored hash, a quick hash of its password, once that has been seen.
  std::map<std::string, Bytes> proven_;
  std::deque<Bytes> refused_;  // The latest fingerprints, oldest first.
  LoginLog log_;
  Mutex hashing_;
  Scope scope_;
};

}  // namespace harbor::resp
