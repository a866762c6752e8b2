#pragma once

#include "partition/flush_pace.h"
#include "repair/counted.h"

namespace harbor {

// What the logs of one node share, so that its memory and its moves do not grow with their number.
class NodeShare {
 public:
  size_t logs = 1;
  FlushPace quiet_flushes;

  // A commit holds six copies of its entries, so the largest take turns. One that is stuck does
  // not stop the others.
  Task<Counted> AwaitLargeCommit() {
    while (large_commits_ >= kLargeCommitsAtOnce && Now() < last_began_ + kLongestStandstill) {
      co_await commit_ended_.Wait(last_began_ + kLongestStandstill);
    }
    last_began_ = Now();
    co_return Counted(large_commits_, commit_ended_);
  }

  // Whether a log may leave an extent for a mere hiccup. Each move costs a few commits and a short
  // extent, so under an overload of all they must stay rare.
  bool SpendEarlyMove() {
    const Instant paid_until = std::max(moves_paid_until_, Now()) + kEarlyMoveInterval;
    if (paid_until > Now() + kEarlyMovesAtOnce * kEarlyMoveInterval) return false;
    moves_paid_until_ = paid_until;
    return true;
  }

 private:
  static constexpr Duration kEarlyMoveInterval = 1s;
  static constexpr int kEarlyMovesAtOnce = 4;
  static constexpr size_t kLargeCommitsAtOnce = 2;
  static constexpr Duration kLongestStandstill = 1s;

  size_t large_commits_ = 0;
  Instant last_began_;
  Instant moves_paid_until_;
  Signal commit_ended_;
};

}  // namespace harbor
