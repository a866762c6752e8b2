#include "cli/load/exposure.h"

#include <algorithm>

namespace harbor::load {
namespace {

// A sample is loose if writes were committed and not yet acknowledged. One of so many is not.
constexpr size_t kSamplesToCountOnFrom = 8;

}  // namespace

Exposure::Exposure(Measurements& measured, uint32_t log, std::vector<Coverage*> lanes)
    : lanes_(std::move(lanes)) {
  for (Coverage* lane : lanes_) {
    lane->AlsoTell(backlogs_.emplace_back(measured, Figure::kExposure, kDelay, log));
  }
}

void Exposure::NoteCommit(Position first, Position last, Duration time) {
  const std::scoped_lock lock(mutex_);
  unjudged_.emplace(time, std::pair(first, last));
}

void Exposure::NoteSample(const PositionSamples::Counts& acknowledged, Position last) {
  if (samples_.Add(acknowledged, last) && lanes_.size() == 1) {
    sole_lane_samples_.push_back({acknowledged[0], last});
  }
}

void Exposure::Finish(Duration now) {
  JudgeThrough(now);
  for (Backlog& backlog : backlogs_) {
    backlog.Finish(now);
  }
}

void Exposure::JudgeThrough(Duration time) {
  const std::scoped_lock lock(mutex_);
  while (!unjudged_.empty() && unjudged_.begin()->first <= time) {
    const auto commit = unjudged_.extract(unjudged_.begin());
    judged_ = std::max(judged_, commit.key());
    if (!Join(commit.mapped().first, commit.mapped().second)) continue;
    for (size_t lane = 0; lane < lanes_.size(); ++lane) {
      backlogs_[lane].Cover(std::max(samples_.Covered(lane, held_), CoveredOfSoleLane()), judged_);
      backlogs_[lane].CoverThrough(held_, judged_);
    }
    samples_.Forget(held_);
  }
}

bool Exposure::Join(Position first, Position last) {
  beyond_gap_[first] = std::max(beyond_gap_[first], last);
  const Position before = held_;
  while (!beyond_gap_.empty() && beyond_gap_.begin()->first <= held_ + 1) {
    held_ = std::max(held_, beyond_gap_.extract(beyond_gap_.begin()).mapped());
  }
  return held_ > before;
}

// A silent owner gives no sample after its last replies, and its heir's samples include writes of
// unknown outcome. But a log's only writer can count on from a sample, at a position a write.
// A heartbeat makes that one write too hopeful, so it is only for replies that have no positions.
uint64_t Exposure::CoveredOfSoleLane() {
  auto& samples = sole_lane_samples_;
  if (lanes_[0]->has_positions()) samples.clear();
  while (samples.size() > kSamplesToCountOnFrom && samples[kSamplesToCountOnFrom].last <= held_) {
    samples.pop_front();
  }
  uint64_t covered = 0;
  for (const Sample& sample : samples) {
    if (sample.last > held_) break;
    covered = std::max(covered, std::min(sample.acknowledged + (held_ - sample.last),
                                         lanes_[0]->UnbrokenThrough(sample.acknowledged)));
  }
  return covered;
}

}  // namespace harbor::load
