#include "log/directory/loss.h"

#include <spdlog/spdlog.h>

#include "cluster/members/placement/landing_streams.h"
#include "log/directory/salvage.h"
#include "storage/repair/messages.h"

namespace harbor {
namespace {

Loss LossOfExtents(LogId log, const DirectoryState& state, std::vector<CopyId> lost) {
  Loss loss{.kind = Loss::Kind::kBatches, .extents = std::move(lost)};
  if (IsLandingStream(log)) return loss;
  const std::optional<Salvage> salvage = PlanSalvage(state, loss.extents);
  if (!salvage) {
    loss.kind = Loss::Kind::kCheckpoints;
  } else if (salvage->last == UINT64_MAX) {
    loss.kind = Loss::Kind::kRebuildable;
  } else {
    loss.kind = Loss::Kind::kEntries;
    loss.last = salvage->last;
  }
  return loss;
}

}  // namespace

void NoteLoss(LogContext& context, Loss loss) {
  const std::string said = context.standing.Describe();
  context.standing.NoteLoss(std::move(loss));
  const std::string news = context.standing.Describe();
  if (news != said) spdlog::error("log {}: {}", Raw(context.claim.log()), news);
}

void NoteLostExtents(LogContext& context, const DirectoryState& state, std::vector<CopyId> lost) {
  if (lost.empty()) return context.standing.TakeBackLoss();
  NoteLoss(context, LossOfExtents(context.claim.log(), state, std::move(lost)));
}

Task<> AnnounceAcceptedLoss(LogContext& context) {
  if (!context.consent() || IsLandingStream(context.claim.log())) co_return;
  co_await UpdateSettings(context.cluster.meta(), [](Settings& settings) {
    // A standby's clients have written nothing since it became one.
    if (!settings.TakesEntries()) ++settings.losses;
  });
  co_await context.cluster.Commit({.get = {SettingsKey()}});
}

void RecordLossOfStream(const LogContext& context, bool is_new, DirectoryState& state) {
  if (IsLandingStream(context.claim.log()) && (is_new || context.consent())) {
    state.mishaps.lost_in = context.claim.epoch();
  }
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
