#include "cli/operate/old_copy.h"

#include "cli/operate/branches.h"
#include "node/branch_shedding.h"

namespace harbor {
namespace {

Task<> MakeOldCopy(Site& site) {
  const std::vector<LogDescription> logs = co_await site.DescribeLogs();
  co_await site.Refresh();
  RequireRoomForBranch(site);
  co_await MakeBranch(site, {std::string(kOldCopyBranch), EndsOf(logs)});
}

}  // namespace

bool HasCopyToKeep(const Settings& settings, const std::vector<LogDescription>& logs) {
  // An earlier run has then emptied some, and its branch stays.
  if (settings.branches.Named(kOldCopyBranch) != nullptr)
    return std::ranges::all_of(logs, HoldsACopy);
  return std::ranges::any_of(logs, HoldsACopy);
}

Task<std::optional<std::string>> KeepOldCopy(Site& site) {
  const Result<> made = co_await Try(MakeOldCopy(site));
  if (made.ok()) co_return std::nullopt;
  co_return made.error().what();
}

}  // namespace harbor
