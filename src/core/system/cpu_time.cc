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

// What this thread has spent waiting for a core that other threads were using.
struct Queued {
  Duration time{};
  int64_t turns = 0;
};

Queued ReadQueued() {
  int64_t ran_ns = 0;
  int64_t queued_ns = 0;
  int64_t turns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> ran_ns >> queued_ns >> turns;
  return {queued_ns / 1000 * 1us, turns};
}

Duration TimeOutsideQueue() {
  const Duration queued = ReadQueued().time;
  return Read(CLOCK_MONOTONIC) - queued;
}

}  // namespace

Duration ProcessCpuTime() { return Read(CLOCK_PROCESS_CPUTIME_ID); }
Duration ThreadCpuTime() { return Read(CLOCK_THREAD_CPUTIME_ID); }

Duration TakeMeanCoreWait() {
  thread_local Queued last;
  const Queued before = std::exchange(last, ReadQueued());
  const int64_t turns = last.turns - before.turns;
  return before.turns > 0 && turns > 0 ? (last.time - before.time) / turns : Duration{};
}

Duration TimeQueued() { return ReadQueued().time; }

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
