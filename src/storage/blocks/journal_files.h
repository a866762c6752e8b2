#pragma once

// The journal's work on the disk. All of it blocks.

#include "storage/blocks/copy_files.h"
#include "storage/blocks/journal_format.h"

namespace harbor {

// The journal has two sides, 0 and 1, with a file each.
std::string JournalPath(size_t side);

// At a start: puts both sides' records in their copies, durably, and then empties both.
void RecoverJournal(CopyFiles& files, size_t journal_bytes);

// What one side's records have left to be synced, before the side can be written again.
class UnsyncedCopies {
 public:
  void Note(const JournalRecord& record);
  size_t size() const { return grown_.size() + created_.size(); }
  bool Has(const CopyId& copy) const { return grown_.contains(copy) || created_.contains(copy); }
  void Sync(CopyFiles& files) const;

 private:
  std::set<CopyId> grown_;
  std::set<CopyId> created_;
};

// Makes these copies durable, with their names.
void SyncCopies(CopyFiles& files, const std::set<CopyId>& copies);
// Frees a side after a failed sync, when the system may have dropped what it had yet to write.
void RewriteCopies(CopyFiles& files, size_t side);

// One pass over one side. Used by one thread at a time.
class JournalLap {
 public:
  JournalLap(std::shared_ptr<CopyFiles> files, size_t side, size_t journal_bytes, uint64_t lap)
      : files_(std::move(files)), side_(side), journal_bytes_(journal_bytes), lap_(lap) {}

  // Writes the records to their copies, and durably to the journal. Yields the error of each record
  // whose copy failed, by its place in `records`. If this throws, the lap is over.
  std::map<size_t, Error> Commit(const std::vector<JournalRecord>& records);

 private:
  void WriteToCopy(const JournalRecord& record);

  std::shared_ptr<CopyFiles> files_;
  size_t side_;
  size_t journal_bytes_;
  uint64_t lap_;
  std::shared_ptr<File> journal_;
  uint64_t end_ = 0;
  std::map<CopyId, std::shared_ptr<File>> open_;
};

}  // namespace harbor
