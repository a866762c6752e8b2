#include "cli/operate/old_copy.h"

#include "cli/operate/branches.h"
#include "node/branch_shedding.h"

namespace harbor {
namespace {

Task<> MakeOldCopy(Site& site, const std::vector<LogDescription>& logs) {
  co_await site.Refresh();
  RequireRoomForBranch(site);
  co_await MakeBranch(site, {std::string(kOldCopyBranch), EndsOf(logs)});
}

}  // namespace

Task<std::optional<std::string>> KeepOldCopy(Site& site, std::vector<LogDescription> logs) {
  // The branch of an earlier run then stays.
  if (!std::ranges::all_of(logs, HoldsACopy)) co_return std::nullopt;
  const Result<> made = co_await Try(MakeOldCopy(site, logs));
  if (made.ok()) co_return std::nullopt;
  co_return made.error().what();
}

}  // namespace harbor
