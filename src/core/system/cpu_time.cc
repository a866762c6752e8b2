#include "core/system/cpu_time.h"

#include <ctime>

namespace harbor {
namespace {

Duration Read(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec / 1000 * 1us;
}

}  // namespace

Duration ProcessCpuTime() { return Read(CLOCK_PROCESS_CPUTIME_ID); }

Task<int> MeasureCpuSpeed() {
  return Blocking([] {
    constexpr Duration kWork = 20ms;
    const Duration began = Read(CLOCK_MONOTONIC);
    for (const Duration end = Read(CLOCK_THREAD_CPUTIME_ID) + kWork;
         Read(CLOCK_THREAD_CPUTIME_ID) < end;) {
    }
    return static_cast<int>(100 * kWork / (Read(CLOCK_MONOTONIC) - began));
  });
}

}  // namespace harbor
