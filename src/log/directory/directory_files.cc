#include "log/directory/directory_files.h"

#include <algorithm>

#include "cluster/members/placement/placement.h"
#include "log/directory/table_cipher.h"

namespace harbor {
namespace {

// So that an extent is stored again before the next one loses a holder too.
constexpr uint64_t kRewriteSpeedup = 4;
constexpr Duration kPauseWithoutSpace = 3s;

class Table final : public FileStore::TableWriter {
 public:
  Table(LogContext& context, Directory& directory, DirectoryFiles::Pace pace)
      : context_(context), directory_(directory), pace_(std::move(pace)) {}

  Task<> Add(Bytes part, Priority priority) override {
    priority_ = priority;
    if (parts_.empty()) encrypted_ = context_.cluster.stripe_keys().ring().BeginTable();
    if (encrypted_) part = co_await ApplyCipher(encrypted_->cipher, BytesSoFar(), std::move(part));
    const Result<> added = co_await Try(StoreAndMend(std::move(part)));
    if (added.Is(Fault::kNoSpace)) {
      // Others wait for this space, and the sweep may take minutes.
      for (const Held& held : std::exchange(parts_, {})) {
        context_.Release(held->stored.extent.holders);
      }
    }
    if (!added.ok()) throw Error(added.error());
  }

  Task<> Finish(std::string name) override {
    co_await Mend();
    Edit::WriteFile write{.name = std::move(name)};
    if (encrypted_) write.key = encrypted_->key;
    std::vector<Draft> drafts;
    // Repair sees them for as long as they are held, and the commit may stall.
    const std::vector<Held> parts = std::exchange(parts_, {});
    for (const Held& part : parts) {
      write.extents.push_back(part->stored.extent);
      drafts.push_back(part->stored.draft);
    }
    co_await directory_.Commit({.write_file = std::move(write)}, std::move(drafts)).Get();
    for (const Held& part : parts) {
      const Extent& extent = part->stored.extent;
      // Throws if it was lost meanwhile, so that the engine keeps the tables that it replaces.
      if (HoldersThatLeft(extent) > extent.code.m) co_await Read(extent);
    }
  }

 private:
  using Held = std::shared_ptr<UnfinishedExtents::Entry>;

  uint64_t BytesSoFar() const {
    uint64_t bytes = 0;
    for (const Held& part : parts_) {
      bytes += part->stored.extent.payload_bytes;
    }
    return bytes;
  }

  Task<> StoreAndMend(Bytes part) {
    // Merging borrowed tables frees nothing, so a branch could otherwise copy all the data.
    if (priority_ == Priority::kCompaction && context_.MustLeaveSpace()) {
      co_await Sleep(kPauseWithoutSpace);
      Fail(Fault::kNoSpace, "the rest of the disks is kept for the mirror");
    }
    parts_.push_back(co_await Store(std::move(part), 1));
    co_await Mend();
  }

  Task<Held> Store(Bytes payload, uint64_t speedup) {
    const WritePace pace = [this, speedup] { return speedup * pace_(priority_); };
    DraftExtent stored = co_await WriteTableExtent(
        context_.cluster, context_.ids, std::move(payload), priority_, Layout::kLayeredCells, pace);
    co_return context_.unfinished.Add(std::move(stored));
  }

  // Repair cannot rebuild an unfinished table, which may take minutes. Its first extents could
  // lose one holder after another, and then take the place of tables that are whole.
  Task<> Mend() {
    while (Held* part = FindWeakened()) {
      co_await Rewrite(*part);
    }
  }

  // A holder that has restarted may have done so on a new disk.
  size_t HoldersThatLeft(const Extent& extent) const {
    return std::ranges::count_if(extent.holders, [this](const Holder& holder) {
      return !context_.cluster.StillRuns(holder.node, holder.incarnation);
    });
  }

  Held* FindWeakened() {
    for (Held& part : parts_) {
      if (part->abandoned || HoldersThatLeft(part->stored.extent) > 0) return &part;
    }
    return nullptr;
  }

  Task<Bytes> Read(const Extent& extent) {
    return ReadTableExtent(context_.cluster, extent, 0, extent.payload_bytes, priority_,
                           context_.ReportDamage());
  }

  // Throws if too much is lost. The engine then starts again from the files that it had.
  Task<> Rewrite(Held& part) {
    const Extent old = part->stored.extent;
    Bytes payload = co_await Read(old);
    part = co_await Store(std::move(payload), kRewriteSpeedup);
    context_.Release(old.holders);
  }

  LogContext& context_;
  Directory& directory_;
  DirectoryFiles::Pace pace_;
  Priority priority_ = Priority::kFlush;
  std::vector<Held> parts_;
  std::shared_ptr<const Keyring::NewTable> encrypted_;
};

}  // namespace

bool DirectoryFiles::IsFull() const { return !HasRoom(context_.cluster); }

Task<> DirectoryFiles::LocateBorrowed() {
  if (!state().fork) co_return;
  std::vector<CopyId> ids;
  for (const auto& [name, file] : state().files) {
    if (state().IsBorrowed(file)) std::ranges::copy(file.extents, std::back_inserter(ids));
  }
  if (!borrowed_) borrowed_.emplace(context_.cluster, ParentOf(log()));
  co_await borrowed_->Locate(std::move(ids));
}

Extent DirectoryFiles::ExtentOf(const CopyId& id) const {
  return borrowed_ && id.log != log() ? borrowed_->at(id) : FileReader::ExtentOf(id);
}

Task<Bytes> DirectoryFiles::Read(std::string name, uint64_t offset, size_t size,
                                 Priority priority) {
  if (borrowed_) return ReadBorrowed({std::move(name), offset, size}, priority);
  return FileReader::Read(std::move(name), offset, size, priority);
}

// The parent may have replaced any number of holders since it was last asked.
Task<Bytes> DirectoryFiles::ReadBorrowed(FileRange range, Priority priority) {
  auto read = co_await Try(FileReader::Read(range.name, range.offset, range.size, priority));
  if (read.ok() || !state().IsBorrowed(Find(range.name))) co_return std::move(*read);
  co_await borrowed_.value().Locate(Find(range.name).extents);
  co_return co_await FileReader::Read(range.name, range.offset, range.size, priority);
}

// The directory is encrypted too, but it carries history's old files along to each later key.
Task<> DirectoryFiles::WriteSmall(std::string name, Bytes bytes, bool append) {
  Keyring& ring = context_.cluster.stripe_keys().ring();
  const StoredFile* start = append && SizeOf(name) ? &Find(name) : nullptr;
  Edit::WriteFile write{.name = std::move(name), .append = append};
  std::shared_ptr<const Keyring::NewTable> encrypted;  // Its key is in use until the commit.
  if (start != nullptr && start->key) {
    const OffsetCipher cipher = ring.CipherOf(*start->key);
    bytes = co_await ApplyCipher(cipher, start->size, std::move(bytes));
  } else if (encrypted = ring.BeginTable(); encrypted) {
    if (start != nullptr) bytes.insert(0, start->small);
    write.append = false;
    write.key = encrypted->key;
    bytes = co_await ApplyCipher(encrypted->cipher, 0, std::move(bytes));
  }
  write.small = std::move(bytes);
  co_await directory_.Commit({.write_file = std::move(write)}).Get();
}

std::unique_ptr<FileStore::TableWriter> DirectoryFiles::NewTable() {
  return std::make_unique<Table>(context_, directory_, pace_);
}

Task<> DirectoryFiles::Rename(std::string from, std::string to) {
  Find(from);
  Forget(from);
  co_await directory_.Commit({.move_file = Edit::MoveFile{std::move(from), std::move(to)}}).Get();
}

Task<> DirectoryFiles::Remove(std::string name) {
  Forget(name);
  co_await directory_.Commit({.move_file = Edit::MoveFile{std::move(name)}}).Get();
}

}  // namespace harbor
