#pragma once

#include <functional>
#include <memory>

#include "cluster/members/time/clock.h"
#include "log/commit/rounds.h"

namespace harbor {

// When a node's logs send their small batches to one peer, if they may not ship each commit at
// once. A landing costs that peer k+m syncs whatever its size, so all nodes ship in the same
// rounds, on ticks of the site's time.
//
// A node that commits on ticks too ships just after the commit with which a round begins. That
// takes no wake-up of its own, and no entry waits between its tick and the round's.
// See journal/fewer-wakeups.md.
class ShipRounds {
 public:
  // A log that has enough ships this many times in an interval.
  static constexpr int kTicksPerInterval = 3;

  // A lightly loaded node keeps ticks only now and then, and its round's commit may never come.
  static constexpr int kRoundsBeforeFollowing = 16;

  explicit ShipRounds(const ClusterClock& clock) : clock_(clock) {}

  struct Waiter {
    Duration interval;
    Duration commit_tick;  // 0 if the node keeps none.
    Signal& grew;          // The log's. It may be notified for nothing.
    std::function<bool()> has_enough;
  };
  Task<> Await(Waiter waiter);
  // A log ships a commit at once, so the commit's tick stands for a round.
  void Skip(Duration commit_tick) { skipped_ = Round::Of(clock_.FineSteady(), commit_tick); }
  // For a message that is sent now.
  Round Present() const {
    if (skipped_) return *skipped_;
    return Now() >= begins_at_ ? round_ : Round{0, round_.tick_us, round_.spread_us};
  }

 private:
  void Open(Duration interval, Duration commit_tick);

  const ClusterClock& clock_;
  Round round_;
  std::optional<Round> skipped_;  // Unless a log has awaited a round since.
  int ticking_rounds_ = 0;        // In a row.
  Instant begins_at_{};
  Instant ships_at_{};  // At the latest, until a commit has come.
  Instant joinable_until_{};
  std::vector<std::weak_ptr<Signal*>> waiting_;
};

}  // namespace harbor
