#pragma once

// When this node made a peer's entries durable. That is the moment from which a disaster no longer
// loses them, and only the committing node knows it. HARBOR.COMMITS shows it to the benchmark.
// It is a measurement: no watermark rests on it.

#include <algorithm>
#include <deque>
#include <vector>

#include "core/runtime/loop.h"

namespace harbor {

class RecentCommits {
 public:
  struct Commit {
    LogId log{};
    Position first = 0;
    Position last = 0;
    Instant at;
  };

  // Each loop's thread keeps its own.
  static RecentCommits& OfThisNode() {
    static thread_local RecentCommits commits;
    return commits;
  }

  // Keeps nothing unless somebody has asked lately.
  void Note(LogId log, Position first, Position last) {
    if (Now() >= wanted_until_) return commits_.clear();
    if (commits_.size() == kMostKept) commits_.pop_front();
    commits_.push_back({log, first, last, Now()});
  }

  std::vector<Commit> Since(Instant time) {
    wanted_until_ = Now() + kWantedFor;
    return {std::ranges::lower_bound(commits_, time, {}, &Commit::at), commits_.end()};
  }

 private:
  static constexpr Duration kWantedFor = 1min;
  // Two seconds of a lander that serves 400 logs.
  static constexpr size_t kMostKept = 100'000;

  std::deque<Commit> commits_;
  Instant wanted_until_ = Instant::min();
};

}  // namespace harbor
