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
  if (position_) {
    const bool is_new = counts_at_.empty() || counts_at_.back().first != *position_;
    if (is_new && counts_at_.size() < kMaxSamples) counts_at_.emplace_back();
    counts_at_.back() = {*position_, acknowledged_};
  }
  by_owner_.Acknowledge(sequence, now);
  by_any_.Acknowledge(sequence, now);
  if (other_ != nullptr) other_->Acknowledge(sequence, now);
}

void Coverage::Cover(uint64_t count, Duration now) {
  by_owner_.Cover(count, now);
  by_any_.Cover(count, now);
}

void Coverage::CoverThrough(Position watermark, Duration now) {
  for (; !counts_at_.empty() && counts_at_.front().first <= watermark; counts_at_.pop_front()) {
    by_any_.Cover(counts_at_.front().second, now);
  }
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
