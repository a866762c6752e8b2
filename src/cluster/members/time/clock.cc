#include "cluster/members/time/clock.h"

#include <cstdlib>

namespace harbor {
namespace {

// Clocks that are further apart than twice this do not agree at all.
constexpr Duration kMostError = 1ms * kClockToleranceMs / 2;
// Machines' clocks are read to about this. Following less would make the date jitter.
constexpr int64_t kDateNoiseMs = 5;
constexpr int64_t kRoundingMs = 2;
constexpr Duration kAgreementWait = 2s;
constexpr Duration kPeerMemory = 10min;
// A site that has booted passes for another, so its old clocks must not count for long.
constexpr Duration kOtherPeersMemory = 10s;

}  // namespace

Duration AgeOfStamp(WallMs stamp_ms, WallMs now_ms, Instant first_seen) {
  if (stamp_ms > now_ms + kClockToleranceMs) return Now() - first_seen;
  return 1ms * std::max<int64_t>(now_ms - stamp_ms, 0);
}

Duration SteadyFix::ErrorNow() const { return std::min(error + DriftIn(Now() - at), kMostError); }

Duration ClusterClock::FineSteady() const {
  if (!fix_) return 1ms * (WallNow() - settings_.clock_steps_ms);
  return Now().time_since_epoch() + fix_->over_monotonic;
}

int64_t ClusterClock::DateLeadMs() const {
  const int64_t steps_ms = settings_.clock_steps_ms;
  return date_lead_ms_ && ClocksAgree(*date_lead_ms_, steps_ms) ? *date_lead_ms_ : steps_ms;
}

SiteTime ClusterClock::Read() const {
  const WallMs steady = Steady();
  return {steady, steady + DateLeadMs(), steady + machines_ahead_ms_.value_or(DateLeadMs()), base_};
}

// The date may lag behind the machines, and knows nothing of a new ruler until they are next read.
bool ClusterClock::IsSurelyAheadOfDate(int64_t lead_ms) const {
  return machines_ahead_ms_ && machines_ruler_ == ruler() &&
         ClocksAgree(*machines_ahead_ms_, DateLeadMs()) &&
         lead_ms > std::max(DateLeadMs(), *machines_ahead_ms_ + kRoundingMs);
}

// An error that has reached its cap bounds nothing.
RulerId ClusterClock::ruler() const {
  return fix_ && fix_->ruler != RulerId{} && Error() < kMostError ? fix_->ruler : own_ruler_;
}

std::optional<MsRange> ClusterClock::RulerAhead(RulerId other, WallMs steady_ms) const {
  // Earlier releases named none, and took all nodes' times for one.
  if (other == ruler() || other == RulerId{} || !fix_) return MsRange{};
  const std::optional<TimeBounds> charted = chart_.Of(other);
  if (!charted) return std::nullopt;
  TimeBounds ahead = *charted;
  if (ruler() != chart_.ruler) {
    ahead = ahead + (chart_.own - TimeBounds::Exactly(fix_->over_monotonic, chart_.own.at()));
  }
  ahead = ahead.AsOf(Now() - 1ms * std::max<int64_t>(Steady() - steady_ms, 0));
  return MsRange{std::chrono::floor<std::chrono::milliseconds>(1us * ahead.least_us) / 1ms,
                 std::chrono::ceil<std::chrono::milliseconds>(1us * ahead.most_us) / 1ms};
}

Instant ClusterClock::WhenPassed(WallMs steady_ms) const {
  // Read first, so that a pause of this process cannot shorten the wait.
  const Duration left = 1ms * steady_ms - (FineSteady() - Error());
  return Now() + left;
}

Task<> ClusterClock::AwaitAgreed() {
  for (const Instant give_up = Now() + kAgreementWait; !agreed_;) {
    if (Now() >= give_up) Fail(Fault::kUnavailable, "too few nodes answer to agree on the time");
    co_await set_.Wait(give_up);
  }
}

void ClusterClock::HearPeer(SiteTime time) {
  std::erase_if(peers_, [&time](const auto& peer) {
    return peer.first.base.IsSameAs(time.base) || Now() - peer.second > kOtherPeersMemory;
  });
  peers_.emplace_back(time, Now());
}

std::optional<SiteTime> ClusterClock::Peer() const {
  if (peers_.empty() || Now() - peers_.back().second > kPeerMemory) return std::nullopt;
  return peers_.back().first.Plus((Now() - peers_.back().second) / 1ms);
}

MsRange ClusterClock::PeersAheadOfDate() const {
  MsRange ahead;
  if (!Peer()) return ahead;
  for (const auto& [time, heard_at] : peers_) {
    const int64_t ms = time.machines_ms + (Now() - heard_at) / 1ms - Civil();
    ahead = {std::min(ahead.least_ms, ms), std::max(ahead.most_ms, ms)};
  }
  return ahead;
}

MsRange ClusterClock::ClocksAheadOfDate() const {
  const SiteTime own = Read();
  const int64_t machines_ms = own.machines_ms - own.civil_ms;
  const MsRange peers = PeersAheadOfDate();
  return {std::min(peers.least_ms, machines_ms), std::max(peers.most_ms, machines_ms)};
}

void ClusterClock::Set(TimeBase base, SteadyFix fix, bool agreed) {
  if (!base.IsSameAs(base_)) {
    machines_ahead_ms_.reset();
    date_lead_ms_.reset();
  }
  // The first base is random.
  if (!fix_ || fix.over_monotonic != fix_->over_monotonic) {
    own_ruler_ = RulerId{fix_ ? Raw(own_ruler_) + 1 : base.id};
  }
  if (fix.ruler == RulerId{}) {
    if (!base.IsSameAs(base_)) chart_ = {};
    chart_.Rule(own_ruler_, fix.over_monotonic, Now());
  }
  base_ = base;
  fix_ = fix;
  agreed_ = agreed;
  set_.Notify();
}

void ClusterClock::SetMachinesAhead(MsRange of_ruler) {
  machines_ahead_ms_ = of_ruler.most_ms;
  machines_ruler_ = ruler();
  const int64_t nearest_ms = std::clamp(DateLeadMs(), of_ruler.least_ms, of_ruler.most_ms);
  if (ClocksAgree(nearest_ms, settings_.clock_steps_ms) &&
      std::abs(nearest_ms - DateLeadMs()) > kDateNoiseMs) {
    date_lead_ms_ = nearest_ms;
  }
}

}  // namespace harbor
