#pragma once

#include <deque>

#include "cli/load/record.h"

namespace harbor::load {

// The acknowledged writes of one lane that no watermark covers yet, and the lag that they make.
// Times count from the start of the run, and never go back.
class Coverage {
 public:
  explicit Coverage(Measurements& measured) : measured_(measured) {}

  void Acknowledge(uint64_t sequence, Duration now);
  // Takes the first `count` acknowledged writes as covered.
  void Cover(uint64_t count, Duration now);
  // Charges the writes that were never covered with their age so far.
  void Finish(Duration now);

  uint64_t acknowledged() const { return acknowledged_; }
  bool caught_up() const { return waiting_.empty(); }
  // One past the sequence number of the last covered write.
  uint64_t covered_end() const { return covered_end_; }

 private:
  struct Burst {
    uint64_t first;
    uint64_t count;
    Duration time;
  };

  // Gives each tick up to `now` the age, at that tick, of the oldest waiting write.
  void SampleTicks(Duration now);

  Measurements& measured_;
  std::deque<Burst> waiting_;
  uint64_t acknowledged_ = 0;
  uint64_t covered_ = 0;
  uint64_t covered_end_ = 0;
  size_t next_tick_ = 0;
};

// Turns a log's positions into counts of covered writes. Replies to writes carry no position, but
// a sample bounds them: the writes acknowledged before it are at or below its `last`, and in a
// lane each is at least one below the next.
class PositionSamples {
 public:
  using Counts = std::vector<uint64_t>;  // Acknowledged writes, by lane.

  void Add(Counts acknowledged, Position last);
  // How many writes of `lane` the watermark is sure to cover.
  uint64_t Covered(size_t lane, Position watermark) const;
  // Drops the samples that can tell no more.
  void Forget(Position watermark);

 private:
  struct Sample {
    Counts acknowledged;
    Position last;
  };

  std::deque<Sample> samples_;
  Position highest_ = 0;
};

}  // namespace harbor::load
