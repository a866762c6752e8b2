#include "cluster/members/upkeep/pulse.h"

#include <algorithm>

#include "core/runtime/ticks.h"

namespace harbor {
namespace {

constexpr Duration kPeakSpan = 5s;
constexpr Duration kBeat = 50ms;

}  // namespace

void RecentPeak::Note(Duration time) {
  if (Now() >= began_ + kPeakSpan) {
    earlier_ = Now() < began_ + 2 * kPeakSpan ? latest_ : Duration{};
    latest_ = {};
    began_ = Now();
  }
  latest_ = std::max(latest_, time);
}

Duration RecentPeak::Get() const {
  if (Now() >= began_ + 2 * kPeakSpan) return {};
  return Now() >= began_ + kPeakSpan ? latest_ : std::max(latest_, earlier_);
}

Pulse::Pulse(std::function<Duration()> cpu_time) : cpu_time_(std::move(cpu_time)) {
  scope_.Spawn(Run());
}

// After a stall, the caller may be the first to run.
Duration Pulse::peak() const { return std::max(peak_.Get(), Now() - due_); }

Task<> Pulse::Run() {
  Duration used = cpu_time_();
  while (true) {
    due_ = NextTick(kBeat);
    co_await SleepUntil(due_);
    const Duration late = Now() - due_;
    const Duration used_before = std::exchange(used, cpu_time_());
    longest_.late = std::max(longest_.late, late);
    // A node that is only busy must not be shunned, since its load would follow its logs.
    longest_.starved = std::max(longest_.starved, late - (used - used_before));
    longest_.busy = std::max(longest_.busy, std::min(late, used - used_before));
    peak_.Note(late);
  }
}

}  // namespace harbor
