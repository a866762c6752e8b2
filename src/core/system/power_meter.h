#pragma once

#include "core/base/cpu_power.h"

namespace harbor {

// Each call takes about half a millisecond, and tells of the time since the last. For the loop.
class PowerMeter {
 public:
  CpuPower operator()();

 private:
  uint64_t core_set_ = 0;
  int64_t ticks_ = 0;
  int64_t stolen_ticks_ = 0;
  int64_t busy_ticks_ = 0;
  Duration loop_time_{};
  std::chrono::steady_clock::time_point at_;
};

}  // namespace harbor
