#include "cli/local/clock_skew.h"

#include <fstream>

#include "core/runtime/signal.h"
#include "core/runtime/ticks.h"

namespace harbor {

ClockSkew::ClockSkew(AsioLoop& loop, std::filesystem::path file)
    : loop_(loop), file_(std::move(file)) {
  Read();
  scope_.Spawn(Follow());
}

void ClockSkew::Read() {
  constexpr int64_t kMostMs = std::chrono::years(50) / 1ms;
  int64_t skew_ms = 0;
  std::ifstream(file_) >> skew_ms;
  loop_.set_wall_skew(1ms * std::clamp(skew_ms, -kMostMs, kMostMs));
}

Task<> ClockSkew::Follow() {
  while (true) {
    co_await SleepUntil(NextTick(500ms));
    Read();
  }
}

}  // namespace harbor
