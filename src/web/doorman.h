#pragma once

#include <set>

#include "resp/users.h"
#include "runtime/future.h"

namespace harbor {

// Checks HTTP Basic credentials against the cluster's users.
class Doorman {
 public:
  explicit Doorman(std::vector<User> users) : users_(std::move(users)) {}

  // `authorization` is the request's header.
  Task<bool> Admits(std::string authorization);

 private:
  Task<> Check(Bytes credentials, Future<bool> verdict);

  std::vector<User> users_;
  // Digests of the credentials that have passed: one for each user, since hashing is slow.
  std::set<Bytes> admitted_;
  Mutex hashing_;
  Scope checks_;
};

}  // namespace harbor
