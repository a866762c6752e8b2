#include "storage/blocks/block_store.h"

#include <spdlog/spdlog.h>

#include "storage/blocks/cached_reads.h"
#include "storage/blocks/commit_waits.h"
#include "storage/blocks/copy_reads.h"
#include "storage/blocks/disk_scheduler.h"
#include "storage/blocks/disk_space.h"
#include "storage/blocks/journal.h"
#include "storage/blocks/local_cache.h"
#include "storage/blocks/resting_tables.h"
#include "storage/blocks/write_watch.h"

namespace harbor {
namespace {

constexpr Duration kWatchPeriod = 1s;
constexpr size_t kMaxUnsyncedBytes = 192 * kMiB;  // For commits, and again for all other appends.
constexpr size_t kMaxTombstones = 16384;
constexpr size_t kRemovalsPerTurn = 16;
constexpr Duration kCountPatience = 200ms;
constexpr Duration kLongestListingWait = 5s;

class Store final : public BlockStore {
 public:
  Store(std::shared_ptr<Disk> disk, Incarnation incarnation, const BlockStoreOptions& options)
      : files_(std::make_shared<CopyFiles>(disk)),
        writes_(disk),
        cached_(std::move(disk)),
        local_cache_(options.cache),
        incarnation_(incarnation),
        space_(options),
        resting_(logs_, space_, options.rest_after),
        journal_(files_, options.journal_bytes, options.sync_interval) {}

  Task<> Start() {
    const Result<> loaded = co_await Try(Load());
    if (loaded.Is(Fault::kRefused)) throw Error(loaded.error());
    if (!loaded.ok()) spdlog::warn("cannot load the blocks yet: {}", loaded.error().what());
    scope_.Spawn(CountAllResting());
    // A full disk takes much longer, and is served meanwhile.
    if (!counted_) co_await count_ended_.WaitFor(kCountPatience);
    co_await MeasureSpace();
    scope_.Spawn(Watch());
    scope_.Spawn(writes_.Run());
  }

  void Serve(RpcServer& server) {
    server.Handle<AppendBlocks>([this](auto request) { return Append(std::move(request)); });
    server.Handle<ReadBlocks>([this](auto request) { return Read(request); });
    server.Handle<ReadRanges>([this](auto request) { return ReadMany(std::move(request)); });
    server.Handle<ReadCopies>([this](auto request) { return ReadSmall(std::move(request)); });
    server.Handle<FenceLog>([this](auto request) { return Fence(request); });
    server.Handle<VouchForOwner>([this](auto request) { return Vouch(request); });
    server.Handle<DeleteCopies>([this](auto request) { return Delete(std::move(request)); });
    server.Handle<ListCopies>([this](auto request) { return List(request.log); });
  }

  Usage usage() const override {
    return {space_.used(), space_.free(), space_.fullness(), bytes_read_for_repair_,
            scheduler_.busy()};
  }

  std::string write_problem() const override { return writes_.problem(); }

  std::optional<Duration> TakeLongestCommitWait() override { return commit_waits_.TakeLongest(); }

  void RequireGeneration(uint32_t generation) override {
    generation_ = std::max(generation_, generation);
  }

  Task<Empty> Append(AppendBlocks request) override {
    const CopyId id = request.copy;
    CheckEpoch(id.log, id.epoch);
    CheckIncarnation(request.incarnation);
    const KnownCopy* known = Find(id);
    const bool too_old = !known && resting_.IsTooOld(id);
    if (deleted_.contains(id) || too_old || (known && !known->appendable)) {
      Fail(Fault::kRefused, "{} was deleted or takes no more appends", PathOf(id));
    }
    const uint64_t length = known ? known->accepted : 0;
    if (known && request.offset <= length && request.bytes.size() <= length - request.offset) {
      co_await AppendsFinished(id);
      known = Find(id);
      if (known && known->appendable) co_return Empty{};
      Fail(Fault::kRefused, "{} was deleted or takes no more appends", PathOf(id));
    }
    if (request.offset != length) {
      Fail(Fault::kRefused, "{} ends at {}, not at {}", PathOf(id), length, request.offset);
    }
    co_await Accept(std::move(request)).Get();
    co_return Empty{};
  }

  Task<Bytes> Read(ReadBlocks request) override {
    if (request.priority == Priority::kScrub && request.offset == 0) {
      co_await SyncForScrub(request.copy);
    }
    ReadRanges one{request.copy, {{request.offset, request.size}}, request.priority};
    co_return co_await ReadMany(std::move(one));
  }

 private:
  // Lists the copies even if the replay fails, so that a full disk can still be read and emptied.
  Task<> Load() {
    Result<> recovered = co_await Try(journal_.Recover());
    const auto logs = co_await Blocking([files = files_] { return files->ListLogs(); });
    for (const LogId log : logs) {
      resting_.Expect(log);
      Adopt(logs_[log], co_await Blocking([files = files_, log] { return files->List({log}); }));
    }
    if (!recovered.ok()) throw Error(recovered.error());
    loaded_ = true;
  }

  Task<> CountAllResting() {
    for (const auto& [id, log] : logs_) {
      // After an error of the disk's, it is left until the log's owner asks.
      while (!resting_.Counted(id) && (co_await Try(List(id))).Is(Fault::kUnavailable)) {
        co_await Sleep(kWatchPeriod);
      }
    }
    counted_ = true;
    count_ended_.Notify();
  }

  KnownCopy* Find(const CopyId& id) { return FindCopy(logs_, id); }

  void CheckEpoch(LogId log, Epoch epoch) {
    if (epoch < logs_[log].fence || GenerationOf(epoch) < generation_) {
      Fail(Fault::kFenced, "log {} has an owner later than epoch {}", Raw(log), Raw(epoch));
    }
  }

  void CheckIncarnation(Incarnation incarnation) const {
    if (incarnation != incarnation_) Fail(Fault::kRefused, "this node has restarted");
  }

  size_t& UnsyncedBytes(Priority priority) { return unsynced_[priority == Priority::kCommit]; }

  // From here on the append counts for a fence, and goes on even if its caller is cancelled.
  Future<> Accept(AppendBlocks request) {
    const size_t size = request.bytes.size();
    if (!space_.Admits(request.priority, size)) {
      Fail(Fault::kNoSpace, "the disk is full: {} bytes are free", space_.free());
    }
    if (UnsyncedBytes(request.priority) + size > kMaxUnsyncedBytes) {
      Fail(Fault::kUnavailable, "the disk is overloaded");
    }
    if (request.priority == Priority::kCommit) {
      scheduler_.NoteCommit();
      if (request.copy.kind == StreamKind::kLog) scheduler_.NoteDemand(size);
    }
    KnownLog& log = logs_[request.copy.log];
    const auto [place, added] = log.copies.try_emplace(request.copy, KnownCopy{.appendable = true});
    if (added && IsTable(request.copy)) resting_.NoteNew(request.copy);
    KnownCopy& copy = place->second;
    copy.accepted += size;
    const Future<> done;
    scope_.Spawn(Write(log, copy, {request.copy, request.offset, std::move(request.bytes)},
                       request.priority, done));
    return done;
  }

  // A copy's appends finish in order. Whatever the journal cannot take is synced in its own file.
  Task<> Write(KnownLog& log, KnownCopy& copy, JournalRecord record, Priority priority,
               Future<> done) {
    const uint32_t turn = copy.turns++;
    const size_t size = record.bytes.size();
    space_.Take(size);
    UnsyncedBytes(priority) += size;
    std::optional<CommitWaits::Wait> wait;
    if (priority == Priority::kCommit) wait = commit_waits_.Begin();

    bool journaled = false;
    if (journal_.Takes(size)) {
      while (copy.ordered < turn) {
        co_await log.progress.Wait();
      }
      // Commits share the journal's write, so bulk appends wait for their turn here too.
      Result<DiskScheduler::Slot> slot = DiskScheduler::Slot();
      if (priority != Priority::kCommit)
        slot = co_await Try(scheduler_.AdmitToJournal(priority, size));
      if (slot.ok()) {
        copy.ordered = turn + 1;
        copy.journaled = true;
        log.progress.Notify();
        journaled = (co_await Try(journal_.Add(record))).ok();
      }
    }
    while (copy.finished < turn) {
      co_await log.progress.Wait();
    }
    Result<> result = Done{};
    if (!journaled && copy.appendable) {
      result = co_await Try(WriteOwnFile(copy, std::move(record), priority));
      writes_.Note(result);
    }
    if (result.ok() && !copy.appendable) result = Error(Fault::kIo, "the copy has lost bytes");

    if (result.ok()) {
      copy.stored += size;
      copy.exists = true;
    } else {
      copy.appendable = false;
      space_.GiveBack(size);
    }
    if (priority == Priority::kCommit) log.failing = result.Is(Fault::kIo);
    if (wait) commit_waits_.End(*wait);
    UnsyncedBytes(priority) -= size;
    copy.finished = turn + 1;
    copy.ordered = std::max(copy.ordered, copy.finished);
    log.progress.Notify();
    done.Set(std::move(result));
  }

  Task<> WriteOwnFile(KnownCopy& copy, JournalRecord record, Priority priority) {
    const size_t size = record.bytes.size();
    auto write = [files = files_, record = std::move(record), name_synced = copy.name_synced] {
      const auto file = files->OpenToWrite(record.copy, record.offset);
      file->Write(record.offset, record.bytes);
      file->Sync();
      if (!name_synced) files->SyncNames(Folder::Of(record.copy));
    };
    const Result<> written = co_await Try(scheduler_.Run(priority, size, std::move(write)));
    if (!written.ok()) {
      if (copy.journaled) journal_.Distrust();
      if (written.Is(Fault::kNoSpace)) space_.SetDeviceFree(0);
      throw Error(written.error());
    }
    copy.name_synced = true;
  }

  // Waits for the copy's appends that have been accepted so far.
  Task<> AppendsFinished(CopyId id) {
    const KnownCopy* copy = Find(id);
    const uint32_t turns = copy ? copy->turns : 0;
    while ((copy = Find(id)) && copy->finished < turns) {
      co_await logs_[id.log].progress.Wait();
    }
  }

  // A scrub cannot see damage in the journal, so what it passes must not depend on that.
  Task<> SyncForScrub(CopyId id) {
    if (!journal_.Holds(id)) co_return;
    auto sync = [files = files_, id] { SyncCopies(*files, {id}); };
    const Result<> synced = co_await Try(scheduler_.Run(Priority::kScrub, 0, std::move(sync)));
    if (synced.ok()) co_return;
    journal_.Distrust();
    throw Error(synced.error());
  }

  // Opens the file each time, since an open one would hide its removal.
  Task<Bytes> ReadMany(ReadRanges request) {
    const CopyId id = request.copy;
    const KnownCopy* copy = Find(id);
    if (copy ? !copy->exists : !resting_.MayHave(id)) {
      Fail(Fault::kNotFound, "there is no {}", PathOf(id));
    }
    const bool resting = copy == nullptr;
    const size_t cost = resting ? LikelyBytes(request.ranges) : Clip(request.ranges, copy->stored);
    if (request.priority == Priority::kRead && cached_.Takes(cost) && !files_->tails().Has(id)) {
      if (std::optional<Bytes> reply = co_await cached_.Read(request)) {
        scheduler_.NoteDemand(cost);
        co_return std::move(*reply);
      }
    }
    // The loop will free it, and has pages to reuse. A disk thread would fault in new ones.
    Bytes room;
    room.reserve(std::min(cost, kMaxMessageBytes));
    const bool sums = request.sum.has_value();
    auto read = [files = files_, id, resting, ranges = std::move(request.ranges),
                 sum = std::move(request.sum), room = std::move(room)]() mutable {
      const auto file = files->OpenToRead(id);
      if (resting) room.reserve(Clip(ranges, file->Size()));
      Joined joined = ReadJoined(*file, ranges, std::move(room));
      if (sum && !joined.early_end) joined.bytes = SumOf(joined.bytes, ranges, *sum);
      return joined;
    };
    auto joined = co_await Try(scheduler_.Run(request.priority, cost, std::move(read)));
    if (!resting && joined.Is(Fault::kNotFound)) NoteLoss(id, std::nullopt);
    if (!resting && joined->early_end) NoteLoss(id, joined->early_end);
    if (sums && joined->early_end) Fail(Fault::kIo, "a cell is missing");
    if (request.priority == Priority::kRepair) bytes_read_for_repair_ += joined->bytes.size();
    co_return std::move(joined->bytes);
  }

  Task<std::vector<Bytes>> ReadSmall(ReadCopies request) {
    size_t total = 0;
    for (const CopyRange& read : request.reads) {
      total += std::min<uint64_t>(read.range.size, kMaxMessageBytes);
    }
    if (total >= kMaxMessageBytes) Fail(Fault::kInvalid, "{} bytes are too many to read", total);
    auto read = [files = files_, reads = std::move(request.reads)] {
      return ReadEach(files->disk(), reads);
    };
    co_return co_await scheduler_.Run(Priority::kRead, total, std::move(read));
  }

  // The file has at most `length` bytes, or is gone.
  void NoteLoss(const CopyId& id, std::optional<uint64_t> length) {
    KnownCopy* copy = Find(id);
    if (!copy || copy->deleting) return;
    if (!std::exchange(warned_of_loss_, true)) {
      spdlog::warn("{} was removed or cut short from outside; others may be too", PathOf(id));
    }
    const uint64_t left = std::min(copy->stored, length.value_or(0));
    space_.GiveBack(copy->stored - left);
    copy->stored = left;
    copy->exists = length.has_value();
    copy->appendable = false;
  }

  Task<FenceReply> Fence(FenceLog request) {
    if (IsTable(request.copy)) Fail(Fault::kInvalid, "a table is never fenced");
    CheckEpoch(request.copy.log, request.epoch);
    logs_[request.copy.log].fence = request.epoch;
    co_await AppendsFinished(request.copy);
    const KnownCopy* copy = Find(request.copy);
    if (!loaded_ && !(copy && copy->turns > 0)) Fail(Fault::kIo, "this disk is not yet recovered");
    co_return FenceReply{incarnation_, copy ? std::optional(copy->accepted) : std::nullopt};
  }

  Task<Empty> Vouch(VouchForOwner request) {
    CheckEpoch(request.log, request.epoch);
    CheckIncarnation(request.incarnation);
    if (logs_[request.log].failing) Fail(Fault::kIo, "this node's disk is failing");
    co_return Empty{};
  }

  Task<Empty> Delete(DeleteCopies request) {
    std::erase_if(request.copies, [&](const CopyId& id) { return id.epoch > request.epoch; });
    for (const CopyId& id : request.copies) {
      CheckEpoch(id.log, request.epoch);
    }
    const Future<> done;
    scope_.Spawn(RemoveAll(std::move(request.copies), done));
    co_await done.Get();
    co_return Empty{};
  }

  Task<> RemoveAll(std::vector<CopyId> ids, Future<> done) {
    for (const CopyId& id : ids) {
      // An append that is still on its way must not bring the copy back.
      if (deleted_.insert(id).second) deleted_in_order_.push_back(id);
      if (deleted_in_order_.size() > kMaxTombstones) {
        deleted_.erase(deleted_in_order_.front());
        deleted_in_order_.pop_front();
      }
    }
    std::erase_if(ids, [this](const CopyId& id) { return !Find(id) && !resting_.MayHave(id); });
    Result<> result = Done{};
    for (auto next = ids.begin(); next != ids.end() && result.ok();) {
      std::vector<CopyId> some = {*next++};
      for (; next != ids.end() && next->log == some[0].log && some.size() < kRemovalsPerTurn;
           ++next) {
        some.push_back(*next);
      }
      result = co_await Try(Remove(std::move(some)));
    }
    done.Set(std::move(result));
  }

  // They are of one log.
  Task<> Remove(std::vector<CopyId> ids) {
    for (const CopyId& id : ids) {
      co_await AppendsFinished(id);
      KnownCopy* copy = Find(id);
      if (!copy) continue;
      copy->deleting = true;
      copy->appendable = false;
      JournalRecord record{.copy = id, .deletes = true};
      // If this fails, a replay may bring back an orphan, which its owner's sweep removes.
      if (copy->journaled) (void)co_await Try(journal_.Add(record));
    }
    KnownLog& log = logs_[ids.front().log];
    const Mutex::Guard turn = co_await log.removing.Lock();
    const std::vector<uint64_t> sizes = co_await scheduler_.Run(
        Priority::kFlush, 0, [files = files_, ids] { return files->Remove(ids); });
    for (size_t i = 0; i < ids.size(); ++i) {
      if (const auto copy = log.copies.extract(ids[i])) {
        space_.GiveBack(copy.mapped().stored);
      } else {
        resting_.NoteRemoved(ids[i].log, sizes[i]);
      }
    }
  }

  // After a restart every log's owner asks at once, and a long listing takes megabytes.
  Task<Mutex::Guard> AwaitTurnToList(LogId log) {
    if (resting_.QuickToList(log)) co_return nullptr;
    const Instant asked = Now();
    Mutex::Guard turn = co_await listing_.Lock();
    // Its caller is about to give up, and working for those would starve the rest.
    if (Now() - asked > kLongestListingWait) Fail(Fault::kUnavailable, "the disk is being listed");
    co_return turn;
  }

  Task<CopyList> List(LogId id) override {
    KnownLog& log = logs_[id];
    CopyList list{.incarnation = incarnation_, .table_bytes = resting_.TableBytes()};
    if (loaded_ && log.copies.empty() && !resting_.MayHaveAny(id)) co_return list;
    const Mutex::Guard only_listing = co_await AwaitTurnToList(id);
    const Mutex::Guard no_removals = co_await log.removing.Lock();

    // Only what was stored before the listing began can be missed in it.
    std::vector<StoredCopy> expected;
    for (const auto& [copy_id, copy] : log.copies) {
      if (copy.exists) expected.push_back({copy_id, copy.stored});
    }
    const auto found = co_await scheduler_.Run(Priority::kRead, 0, [files = files_, id] {
      CopyFiles::Lengths lengths = files->List({.log = id, .tables = true});
      lengths.merge(files->List({.log = id}));
      return lengths;
    });
    for (const StoredCopy& copy : expected) {
      const auto file = found.find(copy.id);
      if (file == found.end()) {
        NoteLoss(copy.id, std::nullopt);
      } else if (file->second < copy.length) {
        NoteLoss(copy.id, file->second);
      }
    }
    Adopt(log, found);
    list.copies = resting_.Count(id, found);
    for (const auto& [copy_id, copy] : log.copies) {
      if (copy.exists || found.contains(copy_id)) list.copies.push_back({copy_id, copy.stored});
    }
    std::ranges::sort(list.copies, {}, &StoredCopy::id);
    co_return list;
  }

  // Takes in log and directory files that this incarnation did not write.
  void Adopt(KnownLog& log, const CopyFiles::Lengths& found) {
    for (const auto& [id, length] : found) {
      if (IsTable(id) || deleted_.contains(id)) continue;
      KnownCopy& copy = log.copies[id];
      if (copy.turns > 0 || (copy.exists && length <= copy.stored)) continue;
      space_.Take(length - copy.stored);
      copy = {.accepted = length, .stored = length, .exists = true};
    }
  }

  Task<> MeasureSpace() {
    auto free = co_await Try(Blocking([files = files_] { return files->disk().FreeBytes(); }));
    if (free.ok()) space_.SetDeviceFree(*free);
    journal_.AllowTails(free.ok() && space_.fullness() == Fullness::kRoomy);
    if (!local_cache_) co_return;
    space_.SetCached(co_await Blocking([cache = local_cache_, limit = space_.CacheLimit(),
                                        now = Now()] { return cache->Tidy(limit, now); }));
  }

  Task<> Watch() {
    while (true) {
      co_await Sleep(kWatchPeriod);
      if (!loaded_) (void)co_await Try(Load());
      resting_.PutOldToRest();
      co_await Blocking([files = files_] { files->WriteTails(); });
      co_await MeasureSpace();
      co_await journal_.CheckFiles();
    }
  }

  std::shared_ptr<CopyFiles> files_;
  WriteWatch writes_;
  CachedReads cached_;
  std::shared_ptr<LocalCache> local_cache_;
  Incarnation incarnation_;
  uint32_t generation_ = 0;
  DiskSpace space_;
  std::array<size_t, 2> unsynced_{};
  CommitWaits commit_waits_;
  uint64_t bytes_read_for_repair_ = 0;
  bool loaded_ = false;
  bool warned_of_loss_ = false;
  KnownLogs logs_;
  RestingTables resting_;
  Mutex listing_;
  bool counted_ = false;
  Signal count_ended_;
  std::set<CopyId> deleted_;
  std::deque<CopyId> deleted_in_order_;
  DiskScheduler scheduler_;
  Journal journal_;
  Scope scope_;
};

}  // namespace

Task<std::unique_ptr<BlockStore>> BlockStore::Open(std::shared_ptr<Disk> disk, RpcServer& server,
                                                   Incarnation incarnation,
                                                   BlockStoreOptions options) {
  auto store = std::make_unique<Store>(std::move(disk), incarnation, options);
  co_await store->Start();
  store->Serve(server);
  co_return store;
}

}  // namespace harbor
