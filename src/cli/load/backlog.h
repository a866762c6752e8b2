#pragma once

#include <deque>

#include "cli/load/record.h"

namespace harbor::load {

// The acknowledged writes of one lane that are not yet covered, as one figure sees it, and the lag
// that they make. Times count from the start of the run, and never go back.
class Backlog {
 public:
  // Cover may be told of a moment up to `delay` after it. `log` is only a label.
  Backlog(Measurements& measured, Figure figure, Duration delay = 0s, uint32_t log = 0)
      : measured_(measured), figure_(figure), delay_(delay), log_(log) {}

  // The write is at or below `position`, if that is known.
  void Acknowledge(uint64_t sequence, Duration now, std::optional<Position> position = {});
  // Takes the first `count` acknowledged writes as covered at that time.
  void Cover(uint64_t count, Duration time);
  // The same, for those that are known to be at or below `position`.
  void CoverThrough(Position position, Duration time);
  // Charges the writes that were never covered with their age so far.
  void Finish(Duration now);

  bool empty() const { return waiting_.empty(); }
  // Whether a higher position than CoverThrough has had would cover more.
  bool awaits_position() const { return !counts_at_.empty(); }
  // One past the sequence number of the last covered write.
  uint64_t covered_end() const { return covered_end_; }

 private:
  struct Burst {
    uint64_t first;
    uint64_t count;
    Duration time;
  };

  // Gives each tick up to `time` the age, at that tick, of the oldest waiting write.
  void SampleTicks(Duration time);
  void Charge(Duration acknowledged_at, Duration covered_at, uint64_t count);

  Measurements& measured_;
  const Figure figure_;
  const Duration delay_;
  const uint32_t log_;
  std::deque<Burst> waiting_;
  // How many of the acknowledged writes are at or below each position.
  std::deque<std::pair<Position, uint64_t>> counts_at_;
  uint64_t acknowledged_ = 0;
  uint64_t covered_ = 0;
  uint64_t covered_end_ = 0;
  size_t next_tick_ = 0;
};

}  // namespace harbor::load
