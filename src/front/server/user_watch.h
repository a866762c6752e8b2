#pragma once

#include <filesystem>
#include <functional>

#include "core/runtime/task.h"
#include "front/resp/auth/users.h"

namespace harbor {

// Calls `apply` with the users of the cluster's file, whenever they come to differ from `users` or
// from those that it last applied. A file that does not load changes nothing. Never returns.
Task<> WatchUsers(std::filesystem::path path, std::vector<User> users,
                  std::function<void(const std::vector<User>&)> apply);

}  // namespace harbor
