#include "cli/operate/frozen_branch.h"

#include <spdlog/spdlog.h>

namespace harbor {

Task<> WithFrozenBranch(Site& site, BranchOrder order, std::function<Task<>(Branch)> use) {
  co_await site.Refresh();
  RequireRoomForBranch(site);
  const Branch branch = co_await MakeBranch(site, std::move(order));
  Result<> used = co_await Try(use(branch));
  const bool was_replaced = site.settings().branches.HasEnded(branch.number);
  if (const Result<> dropped = co_await Try(DropBranch(site, branch)); !dropped.ok()) {
    spdlog::warn("{} still has the branch {}, which `harbor branch drop` frees: {}", site.name(),
                 branch.name, dropped.error().what());
  }
  if (was_replaced && !used.ok()) {
    Fail(Fault::kRefused,
         "another command has dropped or replaced the branch {} of {}, which this one read",
         branch.name, site.name());
  }
  *used;
}

}  // namespace harbor
