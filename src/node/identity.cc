#include "node/identity.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "runtime/future.h"

namespace harbor {
namespace {

constexpr uint8_t kIdentityVersion = 1;
constexpr const char* kFile = "identity";
constexpr const char* kNewFile = "identity.new";

struct Checked {
  Bytes record;
  uint32_t checksum = 0;
  HARBOR_FIELDS(record, checksum);
};

Identity Parse(BytesView bytes) {
  const auto checked = Unpack<Checked>(bytes);
  if (checked.checksum != Crc32c(checked.record)) Fail(Fault::kCorrupt, "its checksum is wrong");
  return UnpackVersioned<Identity>(kIdentityVersion, "the identity file", checked.record);
}

Task<Identity> Read(const std::shared_ptr<Disk>& disk) {
  return Blocking([disk] { return Parse(disk->Open(kFile, /*create=*/false)->Read(0, 4 * kKiB)); });
}

}  // namespace

Task<bool> IdentityIsDamaged(std::shared_ptr<Disk> disk) {
  co_return (co_await Try(Read(disk))).Is(Fault::kCorrupt);
}

Task<std::optional<Identity>> LoadIdentity(std::shared_ptr<Disk> disk) {
  auto identity = co_await Try(Read(disk));
  if (identity.Is(Fault::kNotFound)) co_return std::nullopt;
  if (identity.Is(Fault::kCorrupt)) {
    // Blocks identify themselves, so the node loses nothing by joining as if new.
    spdlog::warn("the identity file is damaged and will be rewritten: {}", identity.error().what());
    co_return std::nullopt;
  }
  co_return *identity;
}

Task<> SaveIdentity(std::shared_ptr<Disk> disk, Identity identity) {
  const Bytes record = PackVersioned(kIdentityVersion, identity);
  co_await Blocking([disk, bytes = Pack(Checked{record, Crc32c(record)})] {
    disk->Remove(kNewFile);
    const auto file = disk->Open(kNewFile, /*create=*/true);
    file->Write(0, bytes);
    file->Sync();
    disk->Rename(kNewFile, kFile);
    disk->SyncFolder(".");
  });
}

}  // namespace harbor
