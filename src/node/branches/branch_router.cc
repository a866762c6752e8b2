#include "node/branches/branch_router.h"

namespace harbor {

BranchRouter::BranchRouter(LogRouter& site, Branch branch)
    : site_(site), branch_(std::move(branch)) {
  scope_.Spawn(Follow());
}

std::shared_ptr<ServedLog> BranchRouter::Find(LogId log) {
  std::shared_ptr<ServedLog> served = site_.Find(branch_.LogFor(log));
  return served && served->settings().TakesWrites() ? served : nullptr;
}

// Changes the view in place, since requests keep pointers into it.
Task<> BranchRouter::Follow() {
  while (true) {
    const View& site = site_.view();
    view_.settings = site.settings.OfLog(branch_.LogFor(LogId{0}));
    view_.splits = site.splits;
    // Before the branch opens, requests wait as they do for any log that has no owner.
    view_.settings.role = RoleState(roles::Branch{branch_.name});
    for (const auto& [id, member] : site.members) {
      (view_.members[id] = member).client_address = branch_.AddressBeside(member.client_address);
    }
    for (uint32_t log = 0; log < site.log_count(); ++log) {
      view_.SetOwner(LogId{log}, site.OwnerOf(branch_.LogFor(LogId{log})));
    }
    changed_.Notify();
    co_await site_.changed().Wait();
  }
}

}  // namespace harbor
