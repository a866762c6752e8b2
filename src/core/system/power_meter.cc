#include "core/system/power_meter.h"

#include <sched.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <numeric>
#include <sstream>

#include "core/base/checksum.h"
#include "core/system/cpu_quota.h"
#include "core/system/cpu_time.h"

namespace harbor {
namespace {

// Sorting has branches that cannot be foreseen, as a server has. The best of a few tries leaves out
// cold caches and interrupts.
uint32_t MeasureSpeed() {
  constexpr int kTries = 3;
  static thread_local uint64_t seed = 0;
  std::array<uint64_t, 2048> numbers{};
  Duration best = 1s;
  for (int turn = 0; turn < kTries; ++turn) {
    const Duration began = ThreadCpuTime();
    std::ranges::generate(numbers, [] { return Mix(++seed); });
    std::ranges::sort(numbers);
    seed += numbers[numbers.size() / 2];
    best = std::clamp<Duration>(ThreadCpuTime() - began, 1us, best);
  }
  return static_cast<uint32_t>(1s / best);
}

}  // namespace

CpuPower PowerMeter::operator()() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof(allowed), &allowed);
  const auto cores = static_cast<uint32_t>(std::max(CPU_COUNT(&allowed), 1));
  CpuPower power{.core_set = Crc32c({reinterpret_cast<const char*>(&allowed), sizeof(allowed)}),
                 .millicores = 1000 * cores,
                 .quota = static_cast<uint32_t>(std::lround(1000 * CpuQuota().value_or(0))),
                 .speed = MeasureSpeed()};
  int64_t ticks = 0;
  int64_t stolen = 0;
  int64_t busy = 0;
  std::ifstream stat("/proc/stat");
  for (std::string line; getline(stat, line) && line.starts_with("cpu");) {
    std::istringstream fields(line.substr(3));
    size_t core = 0;
    // The line of all cores together has no number.
    if (fields.peek() == ' ' || !(fields >> core) || !CPU_ISSET(core, &allowed)) continue;
    std::array<int64_t, 8> spent{};
    for (int64_t& kind : spent) {
      fields >> kind;
    }
    const auto [user, nice, system, idle, iowait, irq, softirq, steal] = spent;
    ticks = std::accumulate(spent.begin(), spent.end(), ticks);
    stolen += steal;
    busy += user + nice + system + irq + softirq;
  }
  const Duration loop_time = ThreadCpuTime() + TimeQueued();
  const auto now = std::chrono::steady_clock::now();
  if (core_set_ == power.core_set && ticks > ticks_) {
    const auto percent = [all = ticks - ticks_](int64_t part) {
      return static_cast<uint32_t>(std::clamp<int64_t>((100 * part + all / 2) / all, 0, 100));
    };
    power.stolen_percent = percent(stolen - stolen_ticks_);
    power.busy_percent = percent(busy - busy_ticks_);
    power.loop_percent = std::clamp<int64_t>(100 * (loop_time - loop_time_) / (now - at_), 0, 100);
  }
  core_set_ = power.core_set;
  ticks_ = ticks;
  stolen_ticks_ = stolen;
  busy_ticks_ = busy;
  loop_time_ = loop_time;
  at_ = now;
  return power;
}

}  // namespace harbor
