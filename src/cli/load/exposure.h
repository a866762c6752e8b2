#pragma once

#include <map>
#include <mutex>

#include "cli/load/coverage.h"

namespace harbor::load {

// How long one log's acknowledged writes would have been lost in a disaster: each counts until the
// standby has committed it, and all before it. See journal/measuring-exposure.md.
//
// The news of commits comes late and out of order, so each moment is judged kDelay afterwards.
// Times count from the start of the run.
class Exposure {
 public:
  static constexpr Duration kDelay = 2s;

  Exposure(Measurements& measured, uint32_t log, std::vector<Coverage*> lanes);

  // The standby had these positions by then. Any thread may call this.
  void NoteCommit(Position first, Position last, Duration time);
  // As for PositionSamples::Add.
  void NoteSample(const PositionSamples::Counts& acknowledged, Position last);
  void Tick(Duration now) { JudgeThrough(now - kDelay); }
  void Finish(Duration now);

 private:
  struct Sample {
    uint64_t acknowledged;
    Position last;
  };

  void JudgeThrough(Duration time);
  // Whether the standby's gap-free prefix grew.
  bool Join(Position first, Position last);
  uint64_t CoveredOfSoleLane();

  const std::vector<Coverage*> lanes_;
  std::deque<Backlog> backlogs_;  // By lane.
  PositionSamples samples_;
  std::deque<Sample> sole_lane_samples_;
  Position held_ = 0;
  std::map<Position, Position> beyond_gap_;  // First to last.
  Duration judged_ = 0s;

  std::mutex mutex_;
  std::multimap<Duration, std::pair<Position, Position>> unjudged_;
};

}  // namespace harbor::load
