#include "node/load/load_reading.h"

#include "cluster/members/placement/health.h"
#include "core/base/checksum.h"

namespace harbor {
namespace {

// Each costs about as much as a small write does by itself.
constexpr uint64_t kBytesPerWrite = 256;
constexpr uint64_t kWritesPerRead = 2;

}  // namespace

LoadReading ReadLoad(const Surroundings& surroundings, const Member& self, LogHost& host) {
  LoadReading reading{.power = surroundings.measure_power(),
                      .cpu_us = surroundings.cpu_time() / 1us};
  const uint64_t name = Crc32c(self.machine.empty() ? HostOf(self) : self.machine);
  reading.machine = Mix(name) ^ reading.power.core_set;
  for (const LogStatus& status : host.Status()) {
    if (host.Find(status.id) == nullptr) continue;
    const OpenLog& log = host.Get(status.id).open_log;
    const uint64_t work =
        status.last + log.entries.bytes_to_flush() / kBytesPerWrite + log.reads * kWritesPerRead;
    reading.logs.push_back({status.id, status.epoch, work, status.DataBytes()});
  }
  return reading;
}

}  // namespace harbor
