#pragma once

#include "log/format/directory_state.h"
#include "log/state/engine.h"
#include "log/state/erasure.h"
#include "storage/stream/small_reads.h"

namespace harbor {

// The half of a FileStore that reads the files which a directory lists.
class FileReader : public FileStore, public HasFileKeys {
 public:
  FileReader(Cluster& cluster, DamageReport report)
      : cluster_(cluster), report_(std::move(report)) {}

  std::vector<std::string> List() const final;
  std::optional<uint64_t> SizeOf(const std::string& name) const final;
  Task<Bytes> Read(std::string name, uint64_t offset, size_t size, Priority priority) override;
  Task<std::vector<Bytes>> ReadMany(std::vector<FileRange> ranges) final;
  std::optional<FileRange> LostRangeAt(const std::string& name, uint64_t offset) const final;
  KeyId KeyOf(const std::string& name) const final;

 protected:
  virtual const DirectoryState& state() const = 0;
  virtual Extent ExtentOf(const CopyId& id) const { return state().extents.at(id); }

  // Throws kNotFound.
  const StoredFile& Find(const std::string& name) const;
  // For a file that is going.
  void Forget(const std::string& name) { ends_.erase(name); }

 private:
  // Where a table's extents end in it.
  struct Ends {
    CopyId first_extent;  // Tells it from an earlier table of that name.
    std::vector<uint64_t> offsets;
  };

  // What a table has of a range, by extent. These are copies, since the directory may change during
  // a read.
  std::vector<ExtentRange> Locate(const FileRange& range) const;

  Cluster& cluster_;
  const DamageReport report_;
  HedgePolicy hedges_;
  mutable std::map<std::string, Ends> ends_;  // Of the tables that have been read.
};

}  // namespace harbor
