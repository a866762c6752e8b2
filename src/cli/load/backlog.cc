#include "cli/load/backlog.h"

#include <algorithm>

namespace harbor::load {
namespace {

// A batch may span this share of the backlog's age, which bounds memory during a long outage.
// It keeps its first time, so lag is overstated by as much, at most.
constexpr int kAgePerBatch = 1000;
constexpr size_t kMostPositions = 100'000;

}  // namespace

void Backlog::Acknowledge(uint64_t sequence, Duration now, std::optional<Position> position) {
  ++acknowledged_;
  if (position) {
    const bool is_new = counts_at_.empty() || counts_at_.back().first != *position;
    if (is_new && counts_at_.size() < kMostPositions) counts_at_.emplace_back();
    counts_at_.back() = {*position, acknowledged_};
  }
  if (!waiting_.empty()) {
    Burst& last = waiting_.back();
    const Duration span = std::max(now - delay_ - waiting_.front().time, 0us) / kAgePerBatch;
    if (last.first + last.count == sequence && now - last.time <= span) {
      ++last.count;
      return;
    }
  }
  waiting_.push_back({sequence, 1, now});
}

void Backlog::SampleTicks(Duration time) {
  for (; Duration(int64_t(next_tick_) * kLagTick) <= time; ++next_tick_) {
    const Duration tick = int64_t(next_tick_) * kLagTick;
    const Duration lag = waiting_.empty() ? 0us : tick - waiting_.front().time;
    measured_.RaiseWorstLag(figure_, next_tick_, lag, log_);
  }
}

void Backlog::Charge(Duration acknowledged_at, Duration covered_at, uint64_t count) {
  const Duration lag = covered_at - acknowledged_at;
  if (figure_ == Figure::kOwner) measured_.At(acknowledged_at).lag.Add(lag, count);
  if (figure_ == Figure::kExposure) measured_.Exposed().At(acknowledged_at).Add(lag, count);
}

void Backlog::Cover(uint64_t count, Duration time) {
  SampleTicks(time);
  while (covered_ < count) {
    Burst& oldest = waiting_.front();
    const uint64_t taken = std::min(oldest.count, count - covered_);
    Charge(oldest.time, time, taken);
    covered_ += taken;
    oldest.first += taken;
    oldest.count -= taken;
    covered_end_ = oldest.first;
    if (oldest.count == 0) waiting_.pop_front();
  }
}

void Backlog::CoverThrough(Position position, Duration time) {
  for (; !counts_at_.empty() && counts_at_.front().first <= position; counts_at_.pop_front()) {
    Cover(counts_at_.front().second, time);
  }
}

void Backlog::Finish(Duration now) {
  SampleTicks(now);
  for (const Burst& burst : waiting_) {
    Charge(burst.time, now, burst.count);
    if (figure_ == Figure::kExposure) measured_.Exposed().at_end += burst.count;
  }
}

}  // namespace harbor::load
