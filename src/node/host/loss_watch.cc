#include "node/host/loss_watch.h"

#include <spdlog/spdlog.h>

#include "core/runtime/ticks.h"
#include "log/directory/loss.h"
#include "log/format/history_plan.h"
#include "log/format/past_states.h"
#include "storage/repair/trial_read.h"

namespace harbor {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kLongestRescue = 10s;
// Any one stops confirmations. The scrub finds the rest again.
constexpr size_t kMostRecorded = 64;

using Stripes = LandedEntries::Stripes;

}  // namespace

LossWatch::LossWatch(OpenLog& open_log)
    : open_log_(open_log),
      unchecked_(open_log.state().suspects),
      scope_(open_log.context.CloseOnError()) {
  if (!unchecked_.empty()) open_log.landed.NoteStripes(Stripes::kSuspect);
  scope_.Spawn(CheckInherited());
  if (open_log.context.writable()) scope_.Spawn(RecordSuspects());
  scope_.Spawn(WatchForSuspects());
  scope_.Spawn(WatchForLosses());
}

Task<> LossWatch::WatchForSuspects() {
  while (true) {
    co_await open_log_.repair->endangered().Wait(NextTick(kCheckInterval));
    Stripes stripes = Stripes::kReadable;
    if (!UnlessFading(open_log_.repair->UnreadableExtents()).empty())
      stripes = Stripes::kOutOfReach;
    if (!FindSuspects().empty()) stripes = Stripes::kSuspect;
    open_log_.landed.NoteStripes(stripes);
  }
}

std::vector<CopyId> LossWatch::FindSuspects() const {
  std::vector<CopyId> suspects = open_log_.repair->SuspectExtents();
  suspects.insert(suspects.begin(), unchecked_.begin(), unchecked_.end());
  return UnlessFading(std::move(suspects));
}

Task<> LossWatch::CheckInherited() {
  while (!unchecked_.empty()) {
    const std::optional<Extent> extent = open_log_.state().extents.Find(unchecked_.back());
    if (!extent || co_await open_log_.repair->Check(*extent) ||
        std::ranges::count(open_log_.repair->SuspectExtents(), extent->id) > 0) {
      unchecked_.pop_back();
    } else {
      co_await Sleep(kCheckInterval);
    }
  }
}

Task<> LossWatch::RecordSuspects() {
  while (true) {
    co_await open_log_.repair->endangered().Wait(NextTick(kCheckInterval));
    if (!unchecked_.empty()) continue;
    std::vector<CopyId> suspects = FindSuspects();
    suspects.resize(std::min(suspects.size(), kMostRecorded));
    if (suspects == open_log_.state().suspects) continue;
    co_await open_log_.directory->Commit({.suspects = std::move(suspects)}).Get();
  }
}

Task<> LossWatch::WatchForLosses() {
  LogContext& context = open_log_.context;
  while (true) {
    co_await SleepUntil(NextTick(kCheckInterval));
    if (!context.standing.HasLost() && !FindLost().empty()) {
      // Lost entries may still be in memory, and in a checkpoint they would be safe.
      (void)co_await Try(FirstOf(open_log_.trimmer.CheckpointNow(), Pause(kLongestRescue)));
    }
    NoteLostExtents(context, open_log_.state(), FindLost());
    // Disks that are brought back for the log's own sake would bring its history back too.
    if (!context.standing.HasLost()) co_await ForgetLostPast();
  }
}

Task<> LossWatch::ForgetLostPast() {
  const std::vector<CopyId> failed = open_log_.repair->LostExtents();
  if (failed.empty() || !open_log_.context.writable() || open_log_.context.LacksNodes()) co_return;
  if (PlanWithout(open_log_.state(), failed).empty()) co_return;
  std::vector<CopyId> lost;
  for (const CopyId& id : failed) {
    const std::optional<Extent> extent = open_log_.state().extents.Find(id);
    if (extent && co_await IsBeyondRescue(open_log_.context.cluster, *extent)) lost.push_back(id);
  }
  // A rebuild may have replaced the copies that were tried.
  const std::vector<CopyId> still = open_log_.repair->LostExtents();
  std::erase_if(lost, [&still](const CopyId& id) { return std::ranges::count(still, id) == 0; });
  const Forgetting plan = PlanWithout(open_log_.state(), lost);
  if (plan.empty() || !FindSuspects().empty()) co_return;
  spdlog::error("log {} drops a part of its history that is lost", Raw(open_log_.id()));
  co_await open_log_.directory->Commit({.forget = plan}).Get();
}

// A log that works on will soon trim its fading extents, and never needs those of its past.
std::vector<CopyId> LossWatch::UnlessFading(std::vector<CopyId> lost) const {
  if (lost.empty()) return lost;
  const std::set<CopyId> past = PastOnlyExtents(open_log_.state());
  std::erase_if(lost, [&past](const CopyId& extent) { return past.contains(extent); });
  const auto fades = [this](const CopyId& extent) {
    return open_log_.catalog.IsToBeTrimmed(extent);
  };
  if (!open_log_.applier.unreadable() && std::ranges::all_of(lost, fades)) lost.clear();
  return lost;
}

}  // namespace harbor
