#pragma once

#include "core/base/cpu_power.h"
#include "core/runtime/rpc.h"

namespace harbor {

struct LogWork {
  LogId log{};
  Epoch epoch{};
  uint64_t work = 0;  // Only its growth within an epoch counts. In units of a small write.
  uint64_t data_bytes = 0;
  HARBOR_FIELDS(log, epoch, work, data_bytes);
};

struct LoadReading {
  uint64_t machine = 0;  // As NodeCores'.
  CpuPower power;
  int64_t cpu_us = 0;  // That the process has used.
  std::vector<LogWork> logs;
  HARBOR_FIELDS(machine, power, cpu_us, logs);
};

struct GetLoad {
  static constexpr std::string_view kMethod = "node.load";
  using Reply = LoadReading;
  HARBOR_FIELDS();
};

// What a primary has lately done in a second. It tells its standbys, so that they place their logs
// for the day that they are promoted. Any node takes it, and passes it to its site's keeper.
struct PrimaryLoad {
  static constexpr std::string_view kMethod = "mirror.load";
  using Reply = Empty;

  std::vector<uint64_t> work;  // Of each log.
  uint64_t cpu = 0;            // Of all nodes: seconds, times CpuPower's speed.
  bool is_coded = false;       // Whether that includes the cost of coded stripes.
  bool is_passed_on = false;
  HARBOR_FIELDS(work, cpu, is_coded, is_passed_on);
};

}  // namespace harbor
