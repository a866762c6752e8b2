#pragma once
// A trial: stamps each stage of a commit into a file in $HB_TRACE.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <string>

namespace harbor {
inline bool trial_owner = false;
inline int Switch(const char* name) {
  const char* value = getenv(name);
  return value ? atoi(value) : 0;
}
// Asks Linux 6.12 or later for short turns, which start sooner.
inline void TrialSlice() {
  struct {
    uint32_t size = 48, policy = 0;
    uint64_t flags = 0;
    int32_t nice = 0;
    uint32_t priority = 0;
    uint64_t runtime = Switch("HB_SLICE") * 1000, deadline = 0, period = 0;
  } attributes;
  if (attributes.runtime) syscall(SYS_sched_setattr, 0, &attributes, 0);
}
inline void Trace(int event, uint64_t ago_us = 0) {
  constexpr size_t kMost = 1 << 19;
  static uint64_t* const stamps = []() -> uint64_t* {
    if (!getenv("HB_TRACE")) return nullptr;
    const std::string path = std::string(getenv("HB_TRACE")) + "/" + std::to_string(getpid());
    const int file = open(path.c_str(), O_RDWR | O_CREAT, 0600);
    (void)!ftruncate(file, kMost * 8);
    return static_cast<uint64_t*>(mmap(nullptr, kMost * 8, 3, MAP_SHARED | MAP_POPULATE, file, 0));
  }();
  static std::atomic<size_t> next;
  if (!stamps) return;
  const size_t at = next++;
  const uint64_t us = std::chrono::steady_clock::now().time_since_epoch().count() / 1000;
  if (at < kMost) stamps[at] = (us - ago_us) << 8 | event;
}
}  // namespace harbor
