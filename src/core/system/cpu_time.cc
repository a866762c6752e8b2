#include "core/system/cpu_time.h"

#include <algorithm>
#include <ctime>
#include <fstream>

namespace harbor {
namespace {

Duration Read(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec / 1000 * 1us;
}

// The time, less what this thread has spent waiting for a core that other threads were using.
Duration TimeOutsideQueue() {
  int64_t ran_ns = 0;
  int64_t queued_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> ran_ns >> queued_ns;
  return Read(CLOCK_MONOTONIC) - queued_ns / 1000 * 1us;
}

}  // namespace

Duration ProcessCpuTime() { return Read(CLOCK_PROCESS_CPUTIME_ID); }

Task<int> MeasureCpuSpeed() {
  return Blocking([] {
    constexpr Duration kWork = 20ms;
    const Duration began = TimeOutsideQueue();
    for (const Duration end = Read(CLOCK_THREAD_CPUTIME_ID) + kWork;
         Read(CLOCK_THREAD_CPUTIME_ID) < end;) {
    }
    return static_cast<int>(100 * kWork / std::max(TimeOutsideQueue() - began, kWork));
  });
}

}  // namespace harbor
