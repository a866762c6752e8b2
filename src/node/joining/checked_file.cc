#include "node/joining/checked_file.h"

#include "core/base/checksum.h"
#include "core/base/pack.h"
#include "core/runtime/future.h"
#include "storage/blocks/bad_pages.h"

namespace harbor {
namespace {

struct Checked {
  Bytes record;
  uint32_t checksum = 0;
  HARBOR_FIELDS(record, checksum);
};

}  // namespace

Bytes CheckedFileContents(Bytes record) {
  const uint32_t checksum = Crc32c(record);
  return Pack(Checked{std::move(record), checksum});
}

Task<Bytes> ReadCheckedFile(std::shared_ptr<Disk> disk, std::string name) {
  co_return co_await Blocking([disk, name] {
    auto checked = Unpack<Checked>(ReadAllThatIsLeft(*disk, name));
    if (checked.checksum != Crc32c(checked.record)) Fail(Fault::kCorrupt, "its checksum is wrong");
    return std::move(checked.record);
  });
}

Task<> WriteCheckedFile(std::shared_ptr<Disk> disk, std::string name, Bytes record) {
  co_await Blocking([disk, name, bytes = CheckedFileContents(std::move(record))] {
    const std::string new_name = name + ".new";
    disk->Remove(new_name);
    const auto file = disk->Open(new_name, /*create=*/true);
    file->Write(0, bytes);
    file->Sync();
    disk->Rename(new_name, name);
    disk->SyncFolder(".");
  });
}

}  // namespace harbor
