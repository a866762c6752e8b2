#include "node/branches/branch_drop.h"

#include "core/runtime/for_each.h"

namespace harbor {
namespace {

using Stage = Branch::Stage;

constexpr uint32_t kParentsAsked = 16;
constexpr size_t kLogsAtOnce = 128;

// One is enough, since `recover` takes the latest settings that any log has.
Task<> AwaitAnyParent(BranchDropper& dropper, uint64_t version) {
  Gather<> parents;
  for (uint32_t log = 0; log < std::min(dropper.view().log_count(), kParentsAsked); ++log) {
    parents.Add(log, dropper.AwaitBound(LogId{log}, version));
  }
  while (auto answer = co_await parents.Next()) {
    if (answer->result.ok()) break;
    if (parents.pending() == 0) *answer->result;
  }
}

}  // namespace

void BeginDrop(Branches& branches, uint32_t number) {
  const Branch* found = branches.Numbered(number);
  if (found == nullptr || found->stage == Stage::kClosing) return;
  if (found->stage != Stage::kOpen) return branches.End(number);
  branches.Advance(number, Stage::kClosing);
}

Task<> FinishDrop(BranchDropper& dropper, Branch branch, uint64_t settings_version) {
  const std::set<LogId> lost = co_await dropper.FindLostLogs(branch);
  std::vector<LogId> logs;
  for (uint32_t parent = 0; parent < dropper.view().log_count(); ++parent) {
    if (const LogId log = branch.LogFor(LogId{parent}); !lost.contains(log)) logs.push_back(log);
  }
  auto closed = co_await ForEach<void>(logs.size(), kLogsAtOnce, [&](size_t i) {
    return dropper.AwaitBound(logs[i], settings_version);
  });
  // Another may have finished the work.
  if (dropper.settings().branches.HasEnded(branch.number)) co_return;
  for (auto& outcome : closed) {
    *outcome;
  }
  co_await AwaitAnyParent(dropper, settings_version);
  co_await dropper.Update([&branch](Settings& settings) {
    const Branch* found = settings.branches.Numbered(branch.number);
    if (found != nullptr && found->stage == Stage::kClosing) settings.branches.End(branch.number);
  });
}

}  // namespace harbor
