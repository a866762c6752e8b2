#include "cli/load/coverage.h"

#include <algorithm>

namespace harbor::load {
namespace {

// A batch may span this share of the backlog's age, which bounds memory during a long outage.
// It keeps its first time, so lag is overstated by as much, at most.
constexpr int kAgePerBatch = 1000;
constexpr size_t kMaxSamples = 100'000;
// Further samples above the watermark seldom give a better bound.
constexpr int kSamplesAboveWatermark = 8;

}  // namespace

void Coverage::Acknowledge(uint64_t sequence, Duration now) {
  ++acknowledged_;
  if (!waiting_.empty()) {
    Burst& last = waiting_.back();
    const Duration span = (now - waiting_.front().time) / kAgePerBatch;
    if (last.first + last.count == sequence && now - last.time <= span) {
      ++last.count;
      return;
    }
  }
  waiting_.push_back({sequence, 1, now});
}

void Coverage::SampleTicks(Duration now) {
  for (; Duration(int64_t(next_tick_) * kLagTick) <= now; ++next_tick_) {
    const Duration tick = int64_t(next_tick_) * kLagTick;
    measured_.RaiseWorstLag(next_tick_, waiting_.empty() ? 0us : tick - waiting_.front().time);
  }
}

void Coverage::Cover(uint64_t count, Duration now) {
  SampleTicks(now);
  while (covered_ < count) {
    Burst& oldest = waiting_.front();
    const uint64_t taken = std::min(oldest.count, count - covered_);
    measured_.At(oldest.time).lag.Add(now - oldest.time, taken);
    covered_ += taken;
    oldest.first += taken;
    oldest.count -= taken;
    covered_end_ = oldest.first;
    if (oldest.count == 0) waiting_.pop_front();
  }
}

void Coverage::Finish(Duration now) {
  SampleTicks(now);
  for (const Burst& burst : waiting_) {
    measured_.At(burst.time).lag.Add(now - burst.time, burst.count);
  }
}

void PositionSamples::Add(Counts acknowledged, Position last) {
  // Only a deposed owner reports less than was seen before, and its answer bounds nothing.
  if (last < highest_) return;
  highest_ = last;
  if (samples_.size() == kMaxSamples) samples_.pop_back();
  samples_.push_back({std::move(acknowledged), last});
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
