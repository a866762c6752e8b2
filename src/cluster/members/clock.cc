#include "cluster/members/clock.h"

#include <cstdlib>

namespace harbor {
namespace {

constexpr int64_t kRoundingMs = 2;
constexpr Duration kAgreementWait = 2s;
constexpr Duration kPeerMemory = 10min;

}  // namespace

Duration AgeOfStamp(WallMs stamp_ms, WallMs now_ms, Instant first_seen) {
  if (stamp_ms > now_ms + kClockToleranceMs) return Now() - first_seen;
  return 1ms * std::max<int64_t>(now_ms - stamp_ms, 0);
}

WallMs ClusterClock::Steady() const {
  const WallMs by_machine = WallNow() - settings_.clock_steps_ms;
  if (!over_monotonic_ms_) return by_machine;
  const WallMs steady = MonotonicMs() + *over_monotonic_ms_;
  // Where the machines' clocks are right, rounding must not reorder the entries of two nodes.
  return std::abs(by_machine - steady) <= kRoundingMs ? by_machine : steady;
}

SiteTime ClusterClock::Read() const {
  const WallMs steady = Steady();
  const int64_t steps = settings_.clock_steps_ms;
  SiteTime now{steady, steady + steps, steady + machines_ahead_ms_.value_or(steps), settings_.id,
               base_};
  const Duration trial =
      ClocksAgree(now.machines_ms, now.civil_ms) ? kClockTrial : kLongestClockTrial;
  now.on_trial = booted_ms_ != 0 && steady < booted_ms_ + trial / 1ms;
  return now;
}

Task<> ClusterClock::AwaitAgreed() {
  for (const Instant give_up = Now() + kAgreementWait; !agreed_;) {
    if (Now() >= give_up) Fail(Fault::kUnavailable, "too few nodes answer to agree on the time");
    co_await set_.Wait(give_up);
  }
}

bool ClusterClock::HasJustStepped() const {
  return own_machine_ahead_ms_ && !ClocksAgree(WallNow() - Steady(), *own_machine_ahead_ms_);
}

Task<> ClusterClock::AwaitMachines() {
  for (const Instant give_up = Now() + kAgreementWait; HasJustStepped() && Now() < give_up;) {
    co_await set_.Wait(give_up);
  }
}

void ClusterClock::SetMachinesAhead(int64_t of_steady_ms) {
  machines_ahead_ms_ = of_steady_ms;
  own_machine_ahead_ms_ = WallNow() - Steady();
  set_.Notify();
}

void ClusterClock::HearPeer(SiteTime time) {
  std::erase_if(peers_, [&](const Heard& peer) {
    return peer.time.cluster == time.cluster || !peer.AsOfNow();
  });
  peers_.push_back({time, Now()});
}

std::optional<SiteTime> ClusterClock::Heard::AsOfNow() const {
  if (Now() - at > kPeerMemory) return std::nullopt;
  return time.Plus((Now() - at) / 1ms);
}

std::optional<SiteTime> ClusterClock::Peer() const {
  return peers_.empty() ? std::nullopt : peers_.back().AsOfNow();
}

std::optional<SiteTime> ClusterClock::EarliestPeer() const {
  std::optional<SiteTime> earliest;
  bool all_on_trial = true;
  for (const Heard& peer : peers_) {
    const std::optional<SiteTime> time = peer.AsOfNow();
    if (!time) continue;
    all_on_trial &= time->on_trial;
    if (!earliest || time->EarliestDate() < earliest->EarliestDate()) earliest = time;
  }
  if (earliest) earliest->on_trial = all_on_trial;
  return earliest;
}

void ClusterClock::Set(WallMs steady_ms, bool agreed) {
  over_monotonic_ms_ = steady_ms - MonotonicMs();
  if (!agreed_) own_machine_ahead_ms_ = WallNow() - steady_ms;
  agreed_ = agreed;
  set_.Notify();
}

}  // namespace harbor
