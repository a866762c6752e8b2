#include "cli/operate/old_copy.h"

#include "cli/operate/branches.h"
#include "node/branch_shedding.h"

namespace harbor {
namespace {

// The new branch would take its place.
Task<> RequireSupplanted(Site& site, Branch earlier, const std::vector<LogDescription>& logs) {
  for (const LogStatus& kept : co_await LogsOfBranch(site, earlier)) {
    if (kept.has_lost) continue;
    if (!Supplants(logs[Raw(ParentOf(kept.id))], co_await site.CallOwner(DescribeLog{kept.id}))) {
      Fail(Fault::kRefused, "the one from an earlier reseed stays, since it may have more");
    }
  }
}

Task<> MakeOldCopy(Site& site) {
  const std::vector<LogDescription> logs = co_await site.DescribeLogs();
  co_await site.Refresh();
  const Branch* earlier = site.settings().branches.Named(kOldCopyBranch);
  if (earlier != nullptr && earlier->stage == Branch::Stage::kFilling) {
    co_await RequireSupplanted(site, *earlier, logs);
  }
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
