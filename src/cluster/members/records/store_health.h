#pragma once

#include <set>
#include <string>
#include <vector>

#include "core/runtime/loop.h"
#include "core/runtime/task.h"

namespace harbor {

// What a read from etcd does not show.
struct StoreHealth {
  std::vector<std::string> silent;  // The addresses of members that commit nothing.
  std::set<std::string> alarms;     // As etcd names them. With any, it refuses writes.
};

// For a MetaStore that is made of members.
class HasStoreHealth {
 public:
  virtual ~HasStoreHealth() = default;

  virtual Task<StoreHealth> AskEachMember(Instant deadline) = 0;
};

}  // namespace harbor
