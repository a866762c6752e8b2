#pragma once

#include "storage/blocks/ballast.h"
#include "storage/blocks/block_store.h"
#include "storage/blocks/cached_reads.h"
#include "storage/blocks/checked_reads.h"
#include "storage/blocks/commit_waits.h"
#include "storage/blocks/complete_copy.h"
#include "storage/blocks/directory_listing.h"
#include "storage/blocks/disk_scheduler.h"
#include "storage/blocks/disk_space.h"
#include "storage/blocks/journal.h"
#include "storage/blocks/open_tables.h"
#include "storage/blocks/read_watch.h"
#include "storage/blocks/resting_tables.h"
#include "storage/blocks/write_watch.h"

namespace harbor {

// The one BlockStore. Only its own files include this.
class Store final : public BlockStore {
 public:
  Store(std::shared_ptr<Disk> disk, Incarnation incarnation, const BlockStoreOptions& options);
  // After a clean stop the copies' files are whole without the journal.
  ~Store() override { files_->WriteTails(); }
  Task<> Start();
  void Serve(RpcServer& server);
  Usage usage() const override;
  std::string write_problem() const override;
  std::optional<Duration> TakeLongestCommitWait() override { return commit_waits_.TakeLongest(); }
  uint64_t bytes_appended() const override { return bytes_appended_; }
  void RequireGeneration(uint32_t generation) override {
    generation_ = std::max(generation_, generation);
  }
  Task<Empty> Append(AppendBlocks request) override;
  Task<Bytes> Read(ReadBlocks request) override;
  Task<CopyList> List(LogId id) override;
  CopyList Directories(LogId log) const override;
  std::vector<LogId> Logs() override;
  Task<> Erase(LogId log) override;

 private:
  KnownCopy* Find(const CopyId& id) { return FindCopy(logs_, id); }
  size_t& UnsyncedBytes(Priority priority) { return unsynced_[priority == Priority::kCommit]; }

  // In block_store.cc.
  Task<> Load();
  Task<> CountAllResting();
  Task<> MeasureSpace();
  Task<> Watch();

  // In store_appends.cc.
  void CheckEpoch(LogId log, Epoch epoch);
  void CheckIncarnation(Incarnation incarnation) const;
  Future<> Accept(AppendBlocks request);
  Task<> Write(KnownLog& log, KnownCopy& copy, JournalRecord record, Priority priority,
               Future<> done);
  Task<> WriteOwnFile(KnownCopy& copy, JournalRecord record, Priority priority);
  Task<> AppendsFinished(CopyId id);
  Task<FenceReply> Fence(FenceLog request);
  Task<Empty> Note(NoteCommitted request);
  Task<Empty> Vouch(VouchForOwner request);

  // In store_completion.cc.
  Task<Empty> Complete(CompleteCopy request);
  Task<> WriteCompletion(KnownLog& log, KnownCopy& copy, CompleteCopy request, Future<> done);

  // In store_reads.cc.
  Task<> PrepareForScrub(CopyId id);
  Task<Salvaged> Salvage(SalvageBlocks request);
  Task<Bytes> ReadMany(ReadRanges request);
  Task<Salvaged> ReadWhatIsLeft(ReadRanges request);
  Task<std::vector<Bytes>> ReadSmall(ReadCopies request);
  void NoteLoss(const CopyId& id, std::optional<uint64_t> length);

  // In store_listing.cc.
  Task<Empty> Delete(DeleteCopies request);
  Task<> RemoveAll(std::vector<CopyId> ids, Future<> done);
  Task<> Remove(std::vector<CopyId> ids);
  Task<Mutex::Guard> AwaitTurnToList(LogId log);
  Task<std::vector<CopyList>> ListSome(std::vector<LogId> logs);
  Task<CopySummary> Summarize(SummarizeCopies request);
  Task<> AllAppendsFinished(LogId log);
  void Adopt(KnownLog& log, const CopyFiles::Lengths& found);

  std::shared_ptr<Ballast> ballast_;
  std::shared_ptr<CopyFiles> files_;
  WriteWatch writes_;
  ReadWatch reads_;
  CachedReads cached_;
  OpenTables open_tables_;
  CheckedReads checked_{std::bind_front(&Store::ReadMany, this)};
  std::shared_ptr<LocalCache> local_cache_;
  Incarnation incarnation_;
  uint32_t generation_ = 0;
  DiskSpace space_;
  std::array<size_t, 2> unsynced_{};
  CommitWaits commit_waits_;
  uint64_t bytes_read_for_repair_ = 0;
  uint64_t bytes_appended_ = 0;
  bool loaded_ = false;
  std::string load_problem_;
  bool warned_of_loss_ = false;
  KnownLogs logs_;
  RestingTables resting_;
  Mutex listing_;
  Signal count_ended_;
  std::set<CopyId> deleted_;
  std::deque<CopyId> deleted_in_order_;
  DiskScheduler scheduler_;
  Journal journal_;
  Scope scope_;
};

}  // namespace harbor
