#include "blocks/copy_files.h"

#include <charconv>

namespace harbor {
namespace {

std::string FolderOf(LogId log) { return fmt::format("{}/{}", kBlocksFolder, Raw(log)); }

std::string NameOf(const CopyId& copy) {
  const char* kind = copy.kind == StreamKind::kDirectory ? "dir"
                     : copy.kind == StreamKind::kLog     ? "log"
                                                         : "table";
  return fmt::format("{}-{}.{}", Raw(copy.epoch), copy.serial, kind);
}

// The number at the start of `text`, or 0.
uint64_t LeadingNumber(std::string_view text) {
  uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

std::optional<CopyId> ParseName(LogId log, std::string_view name) {
  const Epoch epoch{LeadingNumber(name)};
  const uint64_t serial = LeadingNumber(name.substr(name.find('-') + 1));
  for (const StreamKind kind : {StreamKind::kTable, StreamKind::kLog, StreamKind::kDirectory}) {
    const CopyId copy{log, epoch, serial, kind};
    if (NameOf(copy) == name) return copy;
  }
  return std::nullopt;
}

}  // namespace

std::string PathOf(const CopyId& copy) { return FolderOf(copy.log) + "/" + NameOf(copy); }

std::shared_ptr<File> CopyFiles::Find(const CopyId& copy) {
  try {
    return disk_->Open(PathOf(copy), false);
  } catch (const Error& error) {
    if (error.fault() != Fault::kNotFound) throw;
    return nullptr;
  }
}

std::shared_ptr<File> CopyFiles::OpenToWrite(const CopyId& copy, uint64_t offset) {
  if (offset > 0) {
    auto file = Find(copy);
    if (file && !file->Read(offset - 1, 1).empty()) return file;
    Fail(Fault::kRefused, "{} was removed or cut short", PathOf(copy));
  }
  if (HasFolder(copy.log)) {
    try {
      return disk_->Open(PathOf(copy), true);
    } catch (const Error&) {
      // The folder may have been wiped since.
    }
  }
  MakeFolder(copy.log);
  return disk_->Open(PathOf(copy), true);
}

void CopyFiles::SyncNames(LogId log) { disk_->SyncFolder(FolderOf(log)); }

std::vector<LogId> CopyFiles::ListLogs() {
  disk_->MakeFolder(kBlocksFolder);
  std::vector<LogId> logs;
  for (const Disk::Listed& entry : disk_->List(kBlocksFolder)) {
    const auto log = static_cast<uint32_t>(LeadingNumber(entry.name));
    if (std::to_string(log) == entry.name) logs.push_back(LogId{log});
  }
  return logs;
}

CopyFiles::Lengths CopyFiles::List(LogId log) {
  std::vector<Disk::Listed> entries;
  try {
    entries = disk_->List(FolderOf(log));
  } catch (const Error&) {
    MakeFolder(log);  // It may have been wiped.
    entries = disk_->List(FolderOf(log));
  }
  Lengths lengths;
  for (const Disk::Listed& entry : entries) {
    if (const auto copy = ParseName(log, entry.name)) lengths[*copy] = entry.size;
  }
  return lengths;
}

void CopyFiles::MakeFolder(LogId log) {
  disk_->MakeFolder(kBlocksFolder);
  disk_->MakeFolder(FolderOf(log));
  const std::lock_guard lock(mutex_);
  folders_.insert(log);
}

bool CopyFiles::HasFolder(LogId log) {
  const std::lock_guard lock(mutex_);
  return folders_.contains(log);
}

}  // namespace harbor
