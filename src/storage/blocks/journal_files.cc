#include "storage/blocks/journal_files.h"

#include <algorithm>

#include "storage/blocks/bad_pages.h"

namespace harbor {
namespace {

// A sync is twice as fast when it need not record new space, and cannot run out of it.
void Blank(Disk& disk, File& journal, size_t journal_bytes) {
  disk.SyncFolder(kBlocksFolder);  // First, so that a file of full size has a durable name.
  // In small writes, or the system may cache the file in large pages and sync those whole.
  const Bytes zeros(4 * kKiB, '\0');
  const size_t size = std::max<size_t>(journal_bytes, journal.Size());
  for (size_t at = 0; at < size; at += zeros.size()) {
    journal.Write(at, BytesView(zeros).substr(0, size - at));
  }
  journal.Sync();
}

std::vector<JournalRecord> ReadSide(Disk& disk, size_t side) {
  Bytes bytes;
  try {
    bytes = ReadAllThatIsLeft(disk, JournalPath(side));
  } catch (const Error& error) {
    if (error.fault() != Fault::kNotFound) throw;
  }
  return ParseJournal(bytes);
}

using Appends = std::map<CopyId, std::vector<JournalRecord>>;

// Those of each copy that is not deleted, in order.
Appends ReadAppends(Disk& disk, std::initializer_list<size_t> sides) {
  Appends by_copy;
  for (const size_t side : sides) {
    for (JournalRecord& record : ReadSide(disk, side)) {
      by_copy[record.copy].push_back(std::move(record));
    }
  }
  std::erase_if(by_copy, [](const auto& copy) {
    return std::ranges::any_of(copy.second, &JournalRecord::deletes);
  });
  for (auto& [copy, appends] : by_copy) {
    std::ranges::sort(appends, {}, &JournalRecord::offset);
  }
  return by_copy;
}

// Bytes never change once written, so the order of the sides does not matter, nor a second replay.
void Replay(CopyFiles& files, const Appends& by_copy, bool create) {
  std::set<Folder> folders;
  for (const auto& [copy, appends] : by_copy) {
    const bool is_new = appends[0].offset == 0;
    auto file = files.Find(copy);
    if (!file && create && is_new) file = files.OpenToWrite(copy, 0);
    if (!file) continue;
    for (const JournalRecord& append : appends) {
      // A hole would make a short copy look whole.
      if (!Reaches(*file, append.offset)) break;
      file->Write(append.offset, append.bytes);
    }
    files.Sync(copy);
    // The others' names were synced with their first bytes.
    if (is_new) folders.insert(Folder::Of(copy));
  }
  for (const Folder folder : folders) {
    files.SyncNames(folder);
  }
}

}  // namespace

std::string JournalPath(size_t side) { return fmt::format("{}/journal.{}", kBlocksFolder, side); }

void RecoverJournal(CopyFiles& files, size_t journal_bytes) {
  Disk& disk = files.disk();
  disk.MakeFolder(kBlocksFolder);
  for (const size_t side : {0, 1}) {
    try {
      disk.OpenSynced(JournalPath(side));  // Waits for the last write of a killed process.
    } catch (const Error& error) {
      if (error.fault() != Fault::kNotFound) throw;
    }
  }
  Replay(files, ReadAppends(disk, {0, 1}), true);
  files.SetPatches({});
  for (const size_t side : {0, 1}) {
    try {
      Blank(disk, *disk.Open(JournalPath(side), true), journal_bytes);
    } catch (const Error& error) {
      if (error.fault() != Fault::kNoSpace) throw;  // A lap tries again when it starts.
    }
  }
}

void PatchFromJournal(CopyFiles& files) {
  std::map<CopyId, Patches> all;
  for (auto& [copy, appends] : ReadAppends(files.disk(), {0, 1})) {
    const auto file = files.FindToRead(copy);
    uint64_t length = file ? file->Size() : 0;
    std::vector<CopyTail> patches;
    for (JournalRecord& append : appends) {
      if (append.offset > length) break;
      patches.push_back({append.offset, std::move(append.bytes)});
      length = std::max(length, patches.back().end());
    }
    if (!patches.empty()) all[copy] = std::make_shared<std::vector<CopyTail>>(std::move(patches));
  }
  files.SetPatches(std::move(all));
}

void SyncCopies(CopyFiles& files, const std::set<CopyId>& copies) {
  std::set<Folder> folders;
  for (const CopyId& copy : copies) {
    if (files.Sync(copy)) folders.insert(Folder::Of(copy));
  }
  for (const Folder folder : folders) {
    files.SyncNames(folder);
  }
}

void UnsyncedCopies::Note(const JournalRecord& record) {
  if (record.deletes) return;
  if (record.offset == 0) {
    created_.insert(record.copy);
  } else if (!created_.contains(record.copy)) {
    grown_.insert(record.copy);
  }
}

void UnsyncedCopies::Sync(CopyFiles& files) const {
  SyncCopies(files, created_);
  // Their names were synced with their first bytes.
  for (const CopyId& copy : grown_) {
    files.Sync(copy);
  }
}

void RewriteCopies(CopyFiles& files, size_t side) {
  Replay(files, ReadAppends(files.disk(), {side}), false);
}

std::shared_ptr<SyncedFile> OpenSide(Disk& disk, size_t side, size_t journal_bytes) {
  const auto journal = disk.Open(JournalPath(side), true);
  if (!Reaches(*journal, journal_bytes)) Blank(disk, *journal, journal_bytes);
  return disk.OpenSynced(JournalPath(side));
}

std::map<size_t, Error> WriteToCopies(CopyFiles& files, std::span<const JournalRecord> records,
                                      std::span<const size_t> places) {
  std::map<size_t, Error> errors;
  for (const size_t place : places) {
    const JournalRecord& record = records[place];
    try {
      auto file = files.OpenToWrite(record.copy, record.offset);
      file->Write(record.offset, record.bytes);
      files.written().Keep(record.copy, std::move(file));
    } catch (const Error& error) {
      errors.emplace(place, error);
    }
  }
  return errors;
}

}  // namespace harbor
