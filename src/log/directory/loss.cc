#include "log/directory/loss.h"

#include <spdlog/spdlog.h>

#include "cluster/members/landing_streams.h"
#include "log/directory/salvage.h"
#include "storage/repair/messages.h"

namespace harbor {

void NoteLoss(LogContext& context, std::string_view what, AcceptedLoss remedy) {
  std::string problem = fmt::format(
      "{}; start every node that still has its disk, or give up what is lost with `harbor "
      "accept-loss{}`",
      what, remedy == AcceptedLoss::kWholeLog ? " --empty" : "");
  if (problem != context.problem) spdlog::error("log {}: {}", Raw(context.claim.log()), problem);
  context.problem = std::move(problem);
  context.has_lost = true;
  context.remedy = remedy;
}

void NoteLostExtents(LogContext& context, const DirectoryState& state, std::vector<CopyId> lost) {
  if (lost.empty() && context.lost_extents.empty()) return;
  context.lost_extents = std::move(lost);
  if (context.lost_extents.empty()) {
    context.has_lost = false;
    context.problem.clear();
    return;
  }
  if (IsLandingStream(context.claim.log())) {
    return NoteLoss(context, "some of its batches are lost");
  }
  const std::optional<Salvage> salvage = PlanSalvage(state, context.lost_extents);
  if (!salvage) {
    NoteLoss(context, "stored data is lost, and too little is left to go on from",
             AcceptedLoss::kWholeLog);
  } else if (salvage->last == UINT64_MAX) {
    NoteLoss(context, "stored data is lost, but every key can be built again from the rest");
  } else {
    NoteLoss(context, fmt::format("it is lost after position {}", salvage->last));
  }
}

Task<> AnnounceAcceptedLoss(LogContext& context) {
  if (context.accepted_loss == AcceptedLoss::kNone || IsLandingStream(context.claim.log()))
    co_return;
  co_await UpdateSettings(context.cluster.meta(), [](Settings& settings) {
    // A standby's clients have written nothing since it became one.
    if (!settings.TakesEntries()) ++settings.losses;
  });
  co_await context.cluster.Commit({.get = {SettingsKey()}});
}

Task<bool> IsLostForGood(Cluster& cluster, Extent extent) {
  Gather<bool> checks;
  for (uint32_t place = 0; place < extent.holders.size(); ++place) {
    const NodeId node = extent.holders[place].node;
    const Member* member = cluster.view().Find(node);
    if (member != nullptr && member->duty == Duty::kEvicted) continue;
    checks.Add(place, cluster.Call(node, CheckCopy{extent, place}));
  }
  size_t may_help = 0;
  while (auto check = co_await checks.Next()) {
    if (!check->result.ok() || *check->result) ++may_help;
  }
  co_return may_help < extent.code.k;
}

}  // namespace harbor
