#include "node/joining/identity.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "core/runtime/future.h"
#include "node/joining/checked_file.h"
#include "storage/blocks/copy_files.h"

namespace harbor {
namespace {

constexpr uint8_t kIdentityVersion = 1;
constexpr const char* kFile = "identity";
constexpr const char* kSupersededFile = "superseded";

Task<Identity> Read(std::shared_ptr<Disk> disk) {
  const Bytes record = co_await ReadCheckedFile(std::move(disk), kFile);
  co_return UnpackVersioned<Identity>(kIdentityVersion, "the identity file", record);
}

std::string NameOf(const BlocksLabel& label) {
  return fmt::format("of-{:016x}-{:08x}", Raw(label.cluster), Raw(label.node));
}

uint64_t HexAfter(std::string_view text, size_t dash) {
  uint64_t number = 0;
  std::from_chars(text.data() + (dash + 1), text.data() + text.size(), number, 16);
  return number;
}

std::vector<BlocksLabel> ListLabels(Disk& disk) {
  std::vector<BlocksLabel> labels;
  for (const auto& [name, size] : disk.List(kBlocksFolder)) {
    const BlocksLabel label{ClusterId{HexAfter(name, name.find('-'))},
                            static_cast<NodeId>(HexAfter(name, name.rfind('-')))};
    if (NameOf(label) == name) labels.push_back(label);
  }
  return labels;
}

}  // namespace

Task<bool> IdentityIsDamaged(std::shared_ptr<Disk> disk) {
  co_return (co_await Try(Read(disk))).Is(Fault::kCorrupt);
}

Task<bool> IdentityIsFromBeforeRosters(std::shared_ptr<Disk> disk) {
  constexpr uint32_t kFieldsThen = 4;
  const Bytes record = co_await ReadCheckedFile(std::move(disk), kFile);
  co_return ParsePacked(BytesView(record).substr(1))->via.array.size <= kFieldsThen;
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

Bytes PackIdentity(const Identity& identity) {
  return CheckedFileContents(PackVersioned(kIdentityVersion, identity));
}

Task<> SaveIdentity(std::shared_ptr<Disk> disk, Identity identity) {
  co_await WriteCheckedFile(std::move(disk), kFile, PackVersioned(kIdentityVersion, identity));
}

std::string PathOf(const BlocksLabel& label) {
  return fmt::format("{}/{}", kBlocksFolder, NameOf(label));
}

Task<std::vector<BlocksLabel>> ReadLabels(std::shared_ptr<Disk> disk) {
  co_return co_await Blocking([disk] { return ListLabels(*disk); });
}

Task<> SetLabel(std::shared_ptr<Disk> disk, std::optional<BlocksLabel> label) {
  co_await Blocking([disk, label] {
    disk->MakeFolder(kBlocksFolder);
    for (const BlocksLabel& old : ListLabels(*disk)) {
      if (old != label) disk->Remove(PathOf(old));
    }
    disk->SyncFolder(kBlocksFolder);
    if (!label) return;
    disk->Open(PathOf(*label), /*create=*/true);
    disk->SyncFolder(kBlocksFolder);
  });
}

Task<bool> WasSuperseded(std::shared_ptr<Disk> disk) {
  auto file = co_await Try(Blocking([disk] { disk->OpenToRead(kSupersededFile); }));
  if (file.Is(Fault::kNotFound)) co_return false;
  *file;
  co_return true;
}

Task<> NoteSuperseded(std::shared_ptr<Disk> disk, bool superseded) {
  co_await Blocking([disk, superseded] {
    if (superseded) {
      disk->Open(kSupersededFile, /*create=*/true);
    } else {
      disk->Remove(kSupersededFile);
    }
    disk->SyncFolder(".");
  });
}

}  // namespace harbor
