#pragma once

#include "log/directory/borrowed_extents.h"
#include "log/directory/directory.h"
#include "log/directory/file_reader.h"
#include "storage/stream/table_extent.h"

namespace harbor {

// An engine's files, kept in a log's directory and in table extents.
class DirectoryFiles final : public FileReader {
 public:
  // As WritePace, for a flush or for a compaction.
  using Pace = std::function<uint64_t(Priority)>;

  DirectoryFiles(LogContext& context, Directory& directory, Pace pace)
      : FileReader(context.cluster, context.ReportDamage()),
        context_(context),
        directory_(directory),
        pace_(std::move(pace)) {}

  // Must come before an engine opens them. Throws kUnavailable.
  Task<> LocateBorrowed();

  const Claim& claim() const { return context_.claim; }
  const UnsureKeys& unsure() const { return context_.unsure; }
  LogId log() const override { return context_.claim.log(); }
  bool writable() const override { return context_.writable(); }
  bool IsFull() const override;
  uint64_t PatchBytes() const override { return context_.PatchBytes(); }
  Task<Bytes> Read(std::string name, uint64_t offset, size_t size, Priority priority) override;
  Task<> WriteSmall(std::string name, Bytes bytes, bool append) override;
  std::unique_ptr<TableWriter> NewTable() override;
  Task<> Rename(std::string from, std::string to) override;
  Task<> Remove(std::string name) override;

 private:
  const DirectoryState& state() const override { return directory_.state(); }
  Extent ExtentOf(const CopyId& id) const override;
  Task<Bytes> ReadBorrowed(FileRange range, Priority priority);

  LogContext& context_;
  Directory& directory_;
  Pace pace_;
  std::optional<BorrowedExtents> borrowed_;  // Of a branch's log.
};

}  // namespace harbor
