#include "mirror/link/ship_rounds.h"

namespace harbor {
namespace {

// For the round's commit, which may be slow or not come at all.
constexpr Duration kLongestCommitWait = 6ms;
// Enough for the other logs of that commit.
constexpr Duration kLateJoin = 300us;

}  // namespace

void ShipRounds::Open(Duration interval, Duration commit_tick) {
  const bool ticks = commit_tick > 0s && interval % commit_tick == 0s;
  ticking_rounds_ = ticks ? std::min(ticking_rounds_ + 1, kRoundsBeforeFollowing) : 0;
  const bool follows = ticking_rounds_ == kRoundsBeforeFollowing;
  const Instant now = Now();
  const Duration site_time = clock_.FineSteady();
  Round next = Round::Of(site_time + interval, interval);
  // The site's time may have been set back a little since the last round.
  if (next.tick_us == round_.tick_us) next = Round::Of(1us * next.next_us, interval);
  round_ = next;
  if (follows) round_.spread_us = kLongestCommitWait / 1us;
  begins_at_ = now + (1us * round_.tick_us - site_time);
  ships_at_ = joinable_until_ = begins_at_ + (follows ? kLongestCommitWait : 0s);
  waiting_.clear();
}

Task<> ShipRounds::Await(Waiter waiter) {
  skipped_.reset();
  if (Now() >= joinable_until_) Open(waiter.interval, waiter.commit_tick);
  const Instant begins_at = begins_at_;
  const auto grew = std::make_shared<Signal*>(&waiter.grew);
  waiting_.push_back(grew);
  while (Now() < begins_at && !waiter.has_enough()) {
    co_await waiter.grew.Wait(ships_at_);
  }
  if (const Duration left = begins_at - Now(); left > 0s) {
    co_await Sleep(left % (waiter.interval / kTicksPerInterval));
  } else if (begins_at == begins_at_ && Now() < ships_at_) {
    ships_at_ = Now();
    joinable_until_ = ships_at_ + kLateJoin;
    for (const auto& other : std::exchange(waiting_, {})) {
      if (const auto signal = other.lock()) (*signal)->Notify();
    }
  }
}

}  // namespace harbor
