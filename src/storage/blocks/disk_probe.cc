#include "storage/blocks/disk_probe.h"

#include "core/base/checksum.h"
#include "core/runtime/future.h"

namespace harbor {

Bytes Noise(size_t size) {
  Bytes bytes(size, '\0');
  for (size_t i = 0; i < bytes.size(); ++i) {
    bytes[i] = static_cast<char>(Mix(i));
  }
  return bytes;
}

Task<> ProbeDisk(std::shared_ptr<Disk> disk, Bytes bytes) {
  co_await Blocking([disk = std::move(disk), bytes = std::move(bytes)] {
    const auto file = disk->Open("probe", true);
    file->Write(0, bytes);
    file->Sync();
  });
}

}  // namespace harbor
