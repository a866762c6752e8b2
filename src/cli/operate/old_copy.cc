#include "cli/operate/old_copy.h"

#include "cli/operate/branches.h"
#include "node/branch_shedding.h"

namespace harbor {
namespace {

Task<> MakeOldCopy(Site& site, Reign source) {
  BranchOrder order{std::string(kOldCopyBranch), EndsOf(co_await site.DescribeLogs())};
  co_await site.Refresh();
  RequireRoomForBranch(site);
  if (site.settings().level >= FormatLevel::kSafeguards) order.source_stamp = source.stamp;
  co_await MakeBranch(site, std::move(order));
}

}  // namespace

bool HasCopyToKeep(const Settings& settings, const std::vector<LogDescription>& logs) {
  // An earlier run has then emptied some, and its branch stays.
  if (settings.branches.Named(kOldCopyBranch) != nullptr) {
    return std::ranges::all_of(logs, HoldsACopy);
  }
  return std::ranges::any_of(logs, HoldsACopy);
}

Task<> CheckMayReplaceOldCopy(Site& site, std::vector<LogDescription> logs) {
  const Branch* earlier = site.settings().branches.Named(kOldCopyBranch);
  if (earlier == nullptr || earlier->stage != Branch::Stage::kFilling) co_return;
  if (!HasCopyToKeep(site.settings(), logs)) co_return;
  for (const LogStatus& kept : co_await LogsOfBranch(site, *earlier)) {
    if (kept.has_lost) continue;
    auto old = co_await Try(site.CallOwner(DescribeLog{kept.id}));
    // A node may be dropping it just now.
    if (!old.ok()) co_await site.Refresh();
    if (site.settings().branches.HasEnded(BranchNumberOf(kept.id))) co_return;
    if (Supplants(logs[Raw(ParentOf(kept.id))], *old)) continue;
    Fail(
        Fault::kRefused,
        "{} still has the copy from before an earlier reseed, which may hold writes that it lacks; "
        "save that with `harbor export --before-reseed` if you need it, and run `harbor branch "
        "drop {}`",
        site.name(), kOldCopyBranch);
  }
}

Task<std::optional<std::string>> KeepOldCopy(Site& site, Reign source) {
  const Result<> made = co_await Try(MakeOldCopy(site, source));
  if (made.ok()) co_return std::nullopt;
  co_return made.error().what();
}

}  // namespace harbor
