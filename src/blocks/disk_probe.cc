#include "blocks/disk_probe.h"

#include "base/checksum.h"
#include "runtime/future.h"

namespace harbor {
namespace {

constexpr const char* kPath = "probe";
constexpr size_t kWriteBytes = 256 * kKiB;
constexpr int kWrites = 32;
constexpr Duration kLongestProbe = 500ms;

// Some disks store zeros for free.
Bytes Noise() {
  Bytes bytes(kWriteBytes, '\0');
  for (size_t i = 0; i < bytes.size(); ++i) {
    bytes[i] = static_cast<char>(Mix(i));
  }
  return bytes;
}

}  // namespace

Task<Duration> ProbeDisk(std::shared_ptr<Disk> disk) {
  const auto bytes = std::make_shared<const Bytes>(co_await Blocking(Noise));
  const auto file = co_await Blocking([disk] { return disk->Open(kPath, true); });
  const Instant start = Now();
  int writes = 0;
  // At least one, even if this thread has stalled since the start.
  do {
    co_await Blocking([file, bytes] {
      file->Write(0, *bytes);
      file->Sync();
    });
  } while (++writes < kWrites && Now() < start + kLongestProbe);
  const Duration mean = (Now() - start) / writes;
  co_await Blocking([disk] { disk->Remove(kPath); });
  co_return mean;
}

}  // namespace harbor
