#pragma once

// The journal's work on the disk. All of it blocks.

#include "storage/blocks/copy_files.h"
#include "storage/blocks/journal_format.h"

namespace harbor {

// The journal has two sides, 0 and 1, with a file each.
std::string JournalPath(size_t side);

// At a start: puts both sides' records in their copies, durably, and then empties both.
void RecoverJournal(CopyFiles& files, size_t journal_bytes);
// For when that fails: has the copies read as if it had not, and leaves the disk as it is.
void PatchFromJournal(CopyFiles& files);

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

// Opens a side for a lap, at its full size.
std::shared_ptr<SyncedFile> OpenSide(Disk& disk, size_t side, size_t journal_bytes);

// Writes the records at these places to their copies, unsynced. Yields the errors, by place.
std::map<size_t, Error> WriteToCopies(CopyFiles& files, std::span<const JournalRecord> records,
                                      std::span<const size_t> places);

}  // namespace harbor
