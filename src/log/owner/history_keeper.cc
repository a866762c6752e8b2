#include "log/owner/history_keeper.h"

#include <spdlog/spdlog.h>

#include "cluster/members/placement/giving_way.h"

namespace harbor {
namespace {

// Time for a stretch's space to be freed, and for all nodes to hear of that, before the next goes.
Duration RestAfterShedding(const PastStretch& stretch) {
  return std::clamp<Duration>(1ms * (stretch.until_ms - stretch.since_ms) / 100, 1s, 1min);
}

// The same after the last, before branches go.
constexpr Duration kFreeingTime = 5s;

}  // namespace

HistoryKeeper::HistoryKeeper(LogContext& context, Directory& directory)
    : context_(context),
      directory_(directory),
      ran_before_ms_(directory.state().past.clock.ran_ms) {}

// Both measures are at most the true time, so a mistake only keeps history longer.
RunningTime HistoryKeeper::Clock() const {
  const ClusterClock& site = context_.cluster.clock();
  const RunningTime& stored = directory_.state().past.clock;
  RunningTime now{ran_before_ms_ + (Now() - opened_at_) / 1ms, site.agreed() ? site.base().id : 0,
                  site.Steady()};
  if (now.base_id != 0 && now.base_id == stored.base_id) {
    now.ran_ms = std::max(now.ran_ms, stored.ran_ms + now.steady_ms - stored.steady_ms);
  }
  now.ran_ms = std::max(now.ran_ms, stored.ran_ms);
  return now;
}

Pressure HistoryKeeper::PressureNow() const {
  const GiveWay step = WhatGivesWay(LastingRoomOf(context_.cluster.view()));
  if (step >= GiveWay::kAllThatIsSpare) return Pressure::kFull;
  return step >= GiveWay::kOldestHistory ? Pressure::kSome : Pressure::kNone;
}

bool HistoryKeeper::IsSpent() const {
  const DirectoryState& state = directory_.state();
  return Now() >= gave_way_at_ + kFreeingTime && !PlanLapse(state, Pressure::kSome) &&
         PlanForgetting(state, Clock().ran_ms, Pressure::kSome).empty();
}

std::optional<Remembering> HistoryKeeper::WhatToRemember() const {
  const DirectoryState& state = directory_.state();
  const HistoryPolicy policy = state.settings.KeptHistory();
  const bool is_wanted = (PressureNow() == Pressure::kNone ? policy.keep_ms : policy.floor_ms) > 0;
  if (!is_wanted && state.past.stretches.empty()) return std::nullopt;
  const RunningTime now = Clock();
  return Remembering{now, BeginsStretch(state, now.ran_ms)};
}

Task<> HistoryKeeper::Tidy() {
  co_await TidyStretches();
  if (directory_.state().past.pins.empty()) co_return;
  while (std::optional<Unpinning> lapse = PlanLapse(directory_.state(), PressureNow())) {
    spdlog::warn("log {} stops holding entries for a backup that has not fetched them",
                 Raw(context_.claim.log()));
    gave_way_at_ = Now();
    co_await directory_.Commit({.unpin = std::move(lapse)}).Get();
  }
}

Task<> HistoryKeeper::TidyStretches() {
  const DirectoryState& state = directory_.state();
  if (state.past.stretches.empty()) co_return;
  Pressure pressure = PressureNow();
  if (pressure == Pressure::kSome && Now() < may_shed_at_) pressure = Pressure::kNone;
  const Forgetting plan = PlanForgetting(state, Clock().ran_ms, pressure);
  if (plan.empty()) co_return;
  const PastStretch& oldest = state.past.stretches.front();
  if (pressure != Pressure::kNone && plan.stretches.front() == oldest.high.position) {
    gave_way_at_ = Now();
    may_shed_at_ = Now() + RestAfterShedding(oldest);
    spdlog::warn("log {} gives up its oldest history, since disks are filling",
                 Raw(context_.claim.log()));
  }
  co_await directory_.Commit({.forget = plan}).Get();
}

}  // namespace harbor
