#include "front/server/memory_governor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/runtime/future.h"
#include "core/runtime/ticks.h"
#include "front/server/allocator.h"
#include "front/web/process.h"

namespace harbor {
namespace {

constexpr Duration kBusyPeriod = 20ms;
constexpr Duration kCalmPeriod = 100ms;
constexpr Duration kWarningInterval = 10min;
constexpr double kEasingPerStep = 0.004;
constexpr int kStepsPerOpening = 50;

// Freed pages are kept while there is room, since a copy to fresh ones takes several times as long.
// They do not count as used, or they would push out the cache.
size_t TrimAndMeasure(size_t limit) {
  if (ResidentBytes() > limit / 100 * 85) ReturnFreedPages();
  const size_t resident = ResidentBytes();
  return resident - std::min(resident, KeptBytes());
}

}  // namespace

void Squeeze::Observe(size_t used_bytes) {
  const double excess = static_cast<double>(used_bytes) - static_cast<double>(target());
  const double step = excess > 0 ? 2 * excess / static_cast<double>(limit_) : -kEasingPerStep;
  level_ = std::clamp(level_ + step, 0.0, 1.0);
  // A large value takes several times its size in each log that it is passing through, however
  // small the buffers are. Some still pass, in case waiting frees nothing.
  const bool crowded = used_bytes > limit_ / 4 * 3;
  steps_closed_ = crowded ? (steps_closed_ + 1) % kStepsPerOpening : 0;
}

MemoryShares Squeeze::shares() const {
  const auto share = [this](int stage, double least) {
    return 1 - std::clamp(3 * level_ - stage, 0.0, 1.0) * (1 - least);
  };
  return {.cache = share(0, 0.125),
          .clients = share(1, 0.125),
          .write_buffers = share(2, 0.5),
          .takes_large_values = steps_closed_ == 0};
}

Task<> GovernMemory(size_t limit, std::function<void(MemoryShares)> apply) {
  Squeeze squeeze(limit);
  Instant quiet_until{};
  while (true) {
    size_t used = ResidentBytes();
    if (used > squeeze.target())
      used = co_await Blocking([limit] { return TrimAndMeasure(limit); });
    if (used > limit && Now() >= quiet_until) {
      quiet_until = Now() + kWarningInterval;
      spdlog::warn("this node holds {} MiB, above storage.memory; its load needs more",
                   used / kMiB);
    }
    const bool was_active = squeeze.active();
    squeeze.Observe(used);
    if (was_active || squeeze.active()) apply(squeeze.shares());
    co_await SleepUntil(NextTick(squeeze.active() || used > limit / 3 ? kBusyPeriod : kCalmPeriod));
  }
}

}  // namespace harbor
