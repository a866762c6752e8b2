#include "storage/blocks/copy_files.h"

#include <charconv>

namespace harbor {
namespace {

const std::string kTablesFolder = "tables";

std::string PathOf(Folder folder) {
  return fmt::format("{}/{}{}", kBlocksFolder, Raw(folder.log),
                     folder.tables ? "/" + kTablesFolder : "");
}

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

template <class Open>
std::shared_ptr<File> NullIfMissing(Open open) {
  try {
    return open();
  } catch (const Error& error) {
    if (error.fault() != Fault::kNotFound) throw;
    return nullptr;
  }
}

}  // namespace

bool Reaches(File& file, uint64_t length) { return file.Size() >= length; }

std::string PathOf(const CopyId& copy) { return PathOf(Folder::Of(copy)) + "/" + NameOf(copy); }

void CopyFiles::SetPatches(std::map<CopyId, Patches> patches) {
  const std::lock_guard lock(mutex_);
  patches_ = std::move(patches);
}

Patches CopyFiles::PatchesOf(const CopyId& copy) {
  const std::lock_guard lock(mutex_);
  const auto found = patches_.find(copy);
  return found == patches_.end() ? nullptr : found->second;
}

bool CopyFiles::IsAllInFile(const CopyId& copy) { return !tails_.Has(copy) && !PatchesOf(copy); }

std::shared_ptr<File> CopyFiles::FindToRead(const CopyId& copy) {
  return NullIfMissing([&] { return disk_->OpenToRead(PathOf(copy)); });
}

std::shared_ptr<File> CopyFiles::OpenToRead(const CopyId& copy) {
  if (Patches patches = PatchesOf(copy)) return WithPatches(FindToRead(copy), std::move(patches));
  std::optional<CopyTail> tail = tails_.Of(copy);
  auto file = disk_->OpenToRead(PathOf(copy));
  return tail ? WithTail(std::move(file), std::move(*tail)) : file;
}

// Two threads may write the same tail, which does no harm, since bytes never change.
std::shared_ptr<File> CopyFiles::Find(const CopyId& copy) {
  const std::optional<CopyTail> tail = tails_.Of(copy);
  if (!tail) return FindFile(copy);
  try {
    auto file = FindFile(copy);
    if (file && Reaches(*file, tail->offset)) {
      file->Write(tail->offset, tail->bytes);
      written_.Keep(copy, file);
      tails_.NoteWritten(copy, tail->end());
    } else {
      tails_.Forget(copy);  // A hole would make a short copy look whole.
    }
    return file;
  } catch (const Error&) {
    tails_.NoteFailure(copy);
    throw;
  }
}

void CopyFiles::WriteTails() {
  for (const auto& [copy, span] : tails_.Spans()) {
    try {
      Find(copy);
    } catch (const Error&) {
      continue;
    }
  }
  tails_.ForgetIdle();
}

std::shared_ptr<File> CopyFiles::FindFile(const CopyId& copy) {
  return NullIfMissing([&] { return disk_->Open(PathOf(copy), false); });
}

std::shared_ptr<File> CopyFiles::OpenToWrite(const CopyId& copy, uint64_t offset) {
  if (offset > 0) {
    auto file = Find(copy);
    if (file && Reaches(*file, offset)) return file;
    Fail(Fault::kRefused, "{} was removed or cut short", PathOf(copy));
  }
  if (HasFolder(Folder::Of(copy))) {
    try {
      return disk_->Open(PathOf(copy), true);
    } catch (const Error&) {
      // The folder may have been wiped since.
    }
  }
  MakeFolder(Folder::Of(copy));
  return disk_->Open(PathOf(copy), true);
}

bool CopyFiles::Sync(const CopyId& copy) {
  const auto file = Find(copy);
  const auto kept = written_.Take(copy);
  if (file) file->Sync();
  return file != nullptr;
}

void CopyFiles::SyncNames(Folder folder) try {
  disk_->SyncFolder(PathOf(folder));
} catch (const Error&) {
  const std::lock_guard lock(mutex_);
  if (!removed_folders_.contains(folder.log)) throw;
}

void CopyFiles::RemoveFolders(LogId log) {
  {
    const std::lock_guard lock(mutex_);
    folders_.erase({log, true});
    folders_.erase({log, false});
    removed_folders_.insert(log);
  }
  disk_->Remove(PathOf(Folder{log, true}));
  disk_->Remove(PathOf(Folder{log, false}));
}

std::vector<uint64_t> CopyFiles::Remove(std::span<const CopyId> copies) {
  std::vector<uint64_t> sizes;
  for (const CopyId& copy : copies) {
    const auto file = IsTable(copy) ? Find(copy) : nullptr;
    sizes.push_back(file ? file->Size() : 0);
    disk_->Remove(PathOf(copy));
    tails_.Forget(copy);
    written_.Take(copy);
    const std::lock_guard lock(mutex_);
    patches_.erase(copy);
  }
  return sizes;
}

std::vector<LogId> CopyFiles::ListLogs() {
  std::vector<LogId> logs;
  for (const Disk::Listed& entry : disk_->List(kBlocksFolder)) {
    const auto log = static_cast<uint32_t>(LeadingNumber(entry.name));
    if (std::to_string(log) == entry.name) logs.push_back(LogId{log});
  }
  return logs;
}

CopyFiles::Lengths CopyFiles::List(Folder folder) {
  const auto tails = tails_.Spans();  // First, since they may be written meanwhile.
  Lengths lengths;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [copy, patches] : patches_) {
      if (Folder::Of(copy) == folder) lengths[copy] = patches->back().end();
    }
  }
  for (const Disk::Listed& entry : EntriesOf(folder)) {
    const auto copy = ParseName(folder.log, entry.name);
    if (!copy || Folder::Of(*copy) != folder) continue;
    const auto tail = tails.find(*copy);
    const bool goes_on = tail != tails.end() && entry.size >= tail->second.first;
    lengths[*copy] = std::max({lengths[*copy], entry.size, goes_on ? tail->second.second : 0});
  }
  return lengths;
}

std::vector<Disk::Listed> CopyFiles::EntriesOf(Folder folder) try {
  return disk_->List(PathOf(folder));
} catch (const Error&) {
  if (!folder.tables) {
    MakeFolder(folder);  // It may have been wiped.
  } else if (std::ranges::count(EntriesOf({folder.log}), kTablesFolder, &Disk::Listed::name) == 0) {
    return {};
  }
  return disk_->List(PathOf(folder));
}

// All commits wait while the journal makes one. So the tables' is made only with the first table.
void CopyFiles::MakeFolder(Folder folder) {
  if (!has_blocks_folder_) disk_->MakeFolder(kBlocksFolder);
  has_blocks_folder_ = true;
  if (folder.tables && !HasFolder({folder.log})) MakeFolder({folder.log});
  disk_->MakeFolder(PathOf(folder));
  const std::lock_guard lock(mutex_);
  folders_.insert(folder);
}

bool CopyFiles::HasFolder(Folder folder) {
  const std::lock_guard lock(mutex_);
  return folders_.contains(folder);
}

}  // namespace harbor
