#include "cli/load/coverage.h"

#include <algorithm>

namespace harbor::load {
namespace {

constexpr size_t kMaxSamples = 100'000;
// Further samples above the watermark seldom give a better bound.
constexpr int kSamplesAboveWatermark = 8;

}  // namespace

void Coverage::Acknowledge(uint64_t sequence, Duration now) {
  if (sequence != next_sequence_) breaks_.push_back(acknowledged_);
  next_sequence_ = sequence + 1;
  ++acknowledged_;
  has_positions_ = position_.has_value();
  by_owner_.Acknowledge(sequence, now);
  by_any_.Acknowledge(sequence, now, position_);
  if (other_ != nullptr) other_->Acknowledge(sequence, now, position_);
}

void Coverage::Cover(uint64_t count, Duration now) {
  by_owner_.Cover(count, now);
  by_any_.Cover(count, now);
}

void Coverage::Finish(Duration now) {
  by_owner_.Finish(now);
  by_any_.Finish(now);
}

uint64_t Coverage::UnbrokenThrough(uint64_t count) const {
  const auto next = std::ranges::lower_bound(breaks_, count);
  return next == breaks_.end() ? acknowledged_ : *next;
}

bool PositionSamples::Add(Counts acknowledged, Position last) {
  // Only a deposed owner reports less than was seen before, and its answer bounds nothing.
  if (last < highest_) return false;
  highest_ = last;
  if (samples_.size() == kMaxSamples) samples_.pop_back();
  samples_.push_back({std::move(acknowledged), last});
  return true;
}

uint64_t PositionSamples::Covered(size_t lane, Position watermark) const {
  uint64_t covered = 0;
  int above = 0;
  for (const Sample& sample : samples_) {
    const uint64_t uncovered = sample.last - std::min(sample.last, watermark);
    if (uncovered > 0 && ++above > kSamplesAboveWatermark) break;
    const uint64_t acknowledged = sample.acknowledged[lane];
    covered = std::max(covered, acknowledged - std::min(acknowledged, uncovered));
  }
  return covered;
}

void PositionSamples::Forget(Position watermark) {
  while (!samples_.empty() && samples_.front().last <= watermark) {
    samples_.pop_front();
  }
}

}  // namespace harbor::load
