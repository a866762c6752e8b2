#include "front/server/user_watch.h"

#include <spdlog/spdlog.h>

#include "core/runtime/future.h"
#include "core/system/file_stamp.h"
#include "front/config/config.h"

namespace harbor {
namespace {

constexpr Duration kLookInterval = 500ms;

}  // namespace

Task<> WatchUsers(std::filesystem::path path, std::vector<User> users,
                  std::function<void(const std::vector<User>&)> apply) {
  std::string loaded_stamp;
  std::string logged_problem;
  while (true) {
    const std::string stamp = FileStamp(path);
    co_await Sleep(kLookInterval);
    if (stamp == loaded_stamp) continue;
    auto found = co_await Try(Blocking([path] { return LoadConfig(path).clients.users; }));
    // A file that is still being copied may parse, and lack its last users.
    if (FileStamp(path) != stamp) continue;
    if (!found.ok()) {
      // It is tried again, since a lack of descriptors passes with no change to the file.
      if (std::exchange(logged_problem, found.error().what()) != found.error().what()) {
        spdlog::warn("keeping the users loaded before: {}", logged_problem);
      }
      continue;
    }
    loaded_stamp = stamp;
    logged_problem.clear();
    if (*found == users) continue;
    users = std::move(*found);
    apply(users);
  }
}

}  // namespace harbor
