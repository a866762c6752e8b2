#include "cli/operate/old_copy.h"

#include "cli/operate/branches.h"
#include "node/branches/branch_shedding.h"

namespace harbor {
namespace {

// A branch does not record its parent's filter. So this has that, under the branch's number.
constexpr char kFilterKey[] = "harbor/old_copy/filter";
using FilterNote = std::map<uint32_t, Filter>;

Task<> MakeOldCopy(Site& site, Reign source) {
  const std::vector<LogDescription> logs = co_await site.DescribeLogs();
  BranchOrder order{std::string(kOldCopyBranch), EndsOf(logs)};
  co_await site.Refresh();
  RequireRoomForBranch(site);
  order.source_stamp = source.stamp;
  const Branch branch = co_await MakeBranch(site, std::move(order));
  const auto filtered = std::ranges::find_if(
      logs, [](const LogDescription& log) { return !log.origin.filter.prefixes.empty(); });
  const FilterNote note = {
      {branch.number, filtered == logs.end() ? Filter{} : filtered->origin.filter}};
  co_await site.meta().Commit({.put = {{kFilterKey, PackMeta(note)}}});
}

// By log. Those that it has lost hold nothing, and so do all if there is no such copy.
Task<std::vector<LogDescription>> DescribeEarlierCopy(Site& site) {
  std::vector<LogDescription> none(site.view().log_count());
  const Branch* earlier = site.settings().branches.Named(kOldCopyBranch);
  if (earlier == nullptr || earlier->stage != Branch::Stage::kFilling) co_return none;
  std::vector<LogDescription> copy = none;
  for (const LogStatus& kept : co_await LogsOfBranch(site, *earlier)) {
    if (kept.has_lost) continue;
    auto old = co_await Try(site.CallOwner(DescribeLog{kept.id}));
    // A node may be dropping it just now.
    if (!old.ok()) co_await site.Refresh();
    if (site.settings().branches.HasEnded(BranchNumberOf(kept.id))) co_return none;
    copy[Raw(ParentOf(kept.id))] = std::move(*old);
  }
  co_return copy;
}

bool HasMoreThan(const LogDescription& log, const LogDescription& old) {
  const Position end = log.end.position;
  const bool old_has_it =
      old.whole && old.end.position >= end && old.history.Has(end, log.history.IdAt(end));
  return HoldsACopy(log) && !old_has_it;
}

[[noreturn]] void FailBesideEarlierCopy(const Site& site) {
  Fail(Fault::kRefused,
       "{} still has the copy from before an earlier reseed, which may hold writes that it lacks; "
       "save that with `harbor export --before-reseed` if you need it, and run `harbor branch "
       "drop {}`. A rejoin without --reseed keeps it",
       site.name(), kOldCopyBranch);
}

}  // namespace

Task<OldCopyPlan> PlanOldCopy(Site& site, std::vector<LogDescription> logs,
                              std::function<bool(size_t log)> can_catch_up) {
  OldCopyPlan plan;
  if (std::ranges::none_of(logs, HoldsACopy)) co_return plan;
  const std::vector<LogDescription> earlier = co_await DescribeEarlierCopy(site);
  const auto is_refilled = [](const LogDescription& log, const LogDescription& old) {
    return HoldsACopy(log) || !HoldsACopy(old);
  };
  plan.makes_one = std::ranges::equal(logs, earlier, is_refilled);
  for (size_t log = 0; log < logs.size(); ++log) {
    if (plan.makes_one) {
      if (!Supplants(logs[log], earlier[log])) FailBesideEarlierCopy(site);
    } else if (HasMoreThan(logs[log], earlier[log])) {
      if (!can_catch_up(log)) FailBesideEarlierCopy(site);
      plan.spared.insert(static_cast<LogId>(log));
    }
  }
  co_return plan;
}

Task<std::optional<std::string>> KeepOldCopy(Site& site, Reign source) {
  const Result<> made = co_await Try(MakeOldCopy(site, source));
  if (made.ok()) co_return std::nullopt;
  co_return made.error().what();
}

Task<std::optional<Filter>> FilterOfOldCopy(Site& site, uint32_t branch) {
  const auto read = co_await site.meta().Commit({.get = {kFilterKey}});
  if (read.got[0].value.empty()) co_return std::nullopt;
  const auto note = UnpackMeta<FilterNote>(read.got[0].value);
  co_return note.contains(branch) ? std::optional(note.at(branch)) : std::nullopt;
}

}  // namespace harbor
