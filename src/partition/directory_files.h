#pragma once

#include "partition/directory.h"
#include "stream/small_reads.h"
#include "stream/table_extent.h"

namespace harbor {

// An engine's files, kept in a log's directory and in table extents.
class DirectoryFiles final : public FileStore {
 public:
  // As WritePace, for a flush or for a compaction.
  using Pace = std::function<uint64_t(Priority)>;

  DirectoryFiles(Tenure& tenure, Directory& directory, Pace pace)
      : tenure_(tenure), directory_(directory), pace_(std::move(pace)) {}

  const Claim& claim() const { return tenure_.claim; }
  LogId log() const override { return tenure_.claim.log(); }
  bool writable() const override { return tenure_.writable; }
  std::vector<std::string> List() const override;
  std::optional<uint64_t> SizeOf(const std::string& name) const override;
  Task<Bytes> Read(std::string name, uint64_t offset, size_t size, Priority priority) override;
  Task<std::vector<Bytes>> ReadMany(std::vector<FileRange> ranges) override;
  std::optional<FileRange> LostRangeAt(const std::string& name, uint64_t offset) const override;
  Task<> WriteSmall(std::string name, Bytes bytes, bool append) override;
  std::unique_ptr<TableWriter> NewTable() override;
  Task<> Rename(std::string from, std::string to) override;
  Task<> Remove(std::string name) override;

 private:
  // Where a table's extents end in it.
  struct Ends {
    CopyId first_extent;  // Tells it from an earlier table of that name.
    std::vector<uint64_t> offsets;
  };

  const StoredFile& Find(const std::string& name) const;
  // What a table has of a range, by extent. These are copies, since the directory may change during
  // a read.
  std::vector<ExtentRange> Locate(const FileRange& range) const;

  Tenure& tenure_;
  Directory& directory_;
  Pace pace_;
  HedgePolicy hedges_;
  mutable std::map<std::string, Ends> ends_;  // Of the tables that have been read.
};

}  // namespace harbor
