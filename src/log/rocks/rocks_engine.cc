#include "log/rocks/rocks_engine.h"

#include <cmath>
#include <future>

#include "core/base/demand_shares.h"
#include "core/runtime/future.h"
#include "log/rocks/database.h"
#include "log/rocks/empty_spans.h"
#include "log/rocks/table_keeper.h"
#include "log/rocks/tuning.h"
#include "log/state/erasure.h"
#include "storage/stream/table_extent.h"

namespace harbor {

struct RocksNode {
  rocksdb::Options database_options;
  size_t buffer_bytes = 0;
  size_t all_buffers_bytes = 0;
  size_t part_bytes = 0;
  double merge_ratio = 0;
  std::shared_ptr<LocalCache> local_cache;
  AdmitFill admit_fill;
  std::shared_ptr<Mutex> decoding = std::make_shared<Mutex>();
  std::shared_ptr<ReadHelpers> read_helpers =
      std::make_shared<ReadHelpers>(CacheOf(database_options));
  // Well below what a holder queues for one connection.
  std::shared_ptr<ThreadCredit> large_reads = std::make_shared<ThreadCredit>(32 * kMiB);
  std::shared_ptr<FlushGates> flush_gates = std::make_shared<FlushGates>();
  // A merge of the largest rows holds about ten of them.
  std::shared_ptr<ThreadCredit> large_merges = std::make_shared<ThreadCredit>(kMaxValueBytes / 2);
  DemandShares buffers;     // By what each engine has lately put in them.
  size_t frozen_bytes = 0;  // Of all engines, as is the next.
  size_t active_bytes = 0;
  size_t warm_bytes = 0;  // These have only the room that the engines leave.
  Signal thawed;
  std::vector<std::future<void>> closing;
};

namespace {

constexpr size_t kMinMemoryBytes = 8 * kMiB;
// Up to here, applying takes less of the loop's time than a client would notice, and usually less
// than handing it to another thread.
constexpr size_t kMaxInlineBytes = 256 * kKiB;
// The range of the limit on a log's entries, in bytes a second.
constexpr double kFastestIntake = 512 * kMiB;
constexpr double kSlowestIntake = 1 * kMiB;
constexpr double kLateMemoryShare = 0.75;
// Where room is short, patches must not use it up before all nodes have heard that it is.
constexpr Duration kPatchFlushInterval = 500ms;
// On full disks, a flush that takes this long may be waiting for room.
constexpr Duration kStuckFlush = 1s;
// A read recurses through the frozen buffers, and a takeover replays them.
constexpr size_t kMostFrozen = 16;
constexpr Duration kSnapshotLookInterval = 50ms;

class RocksWarmBuffer final : public WarmBuffer {
 public:
  explicit RocksWarmBuffer(std::shared_ptr<RocksNode> node) : node_(std::move(node)) {}
  ~RocksWarmBuffer() override { node_->warm_bytes -= bytes_; }

  Task<bool> Apply(std::vector<std::shared_ptr<const Run>> runs) override {
    size_t bytes = 0;
    for (const auto& run : runs) {
      if (first == 0) first = run->first;
      HARBOR_CHECK(run->first == first || run->first == end.position + 1);
      end = {run->last, run->last_time_ms};
      bytes += run->entries.size();
    }
    if (!HasRoomFor(bytes)) co_return false;
    co_await Blocking([buffer = rows, runs = std::move(runs)] {
      for (const auto& run : runs) {
        buffer->Apply(run->entries);
      }
    });
    node_->warm_bytes += rows->bytes() - std::exchange(bytes_, rows->bytes());
    co_return HasRoomFor(0);
  }

  const std::shared_ptr<WriteBuffer> rows = std::make_shared<WriteBuffer>(0);
  Position first = 0;
  Applied end;

 private:
  // The owner's flush takes a while, so this outgrows a full buffer. It is flushed as one.
  bool HasRoomFor(size_t bytes) const {
    return bytes_ + bytes <= node_->buffer_bytes * 3 / 2 &&
           node_->warm_bytes + node_->active_bytes + node_->frozen_bytes + bytes <=
               node_->all_buffers_bytes;
  }

  const std::shared_ptr<RocksNode> node_;
  size_t bytes_ = 0;
};

// Writes go to a buffer in memory. A full buffer is frozen, and then stored as one table. Reads see
// the active buffer over the frozen ones over the tables.
class RocksEngine final : public Engine, public HasPurge {
 public:
  RocksEngine(std::shared_ptr<RocksNode> node, FileStore& files)
      : node_(std::move(node)),
        files_(files),
        bridge_(std::make_shared<FileBridge>(files, node_->large_reads, node_->part_bytes)),
        database_(std::make_shared<Database>(
            node_->database_options, ShapeOf(files.log(), node_->buffer_bytes, node_->merge_ratio),
            node_->read_helpers, bridge_, node_->large_merges)) {}

  ~RocksEngine() override {
    scope_.Cancel();
    keeper_.reset();
    bridge_->Close();
    Thaw(frozen_bytes_);
    SetActiveBytes(0);
    std::erase_if(node_->closing, [](const std::future<void>& closed) {
      return closed.wait_for(0s) == std::future_status::ready;
    });
    node_->closing.push_back(std::async(std::launch::async, &Database::Close, database_));
  }

  Task<> Open(FileStore& files) {
    StoredFiles stored = co_await ListStoredFiles(files, node_->local_cache);
    if (node_->local_cache) {
      keeper_.emplace(files, bridge_, stored.tables, *node_->decoding, node_->admit_fill);
    }
    writable_ = stored.writable;
    applied_ =
        co_await BlockingOnTables([database = database_, stored = std::move(stored)]() mutable {
          return database->Open(std::move(stored));
        });
    RenewTables(applied_);
    StartBuffer(0);
    scope_.Spawn(StoreFrozen());
  }

  Task<> Apply(std::vector<std::shared_ptr<const Run>> runs) override {
    for (auto next = runs.begin(); next != runs.end();) {
      if ((*next)->entries.size() > kFullCommitBytes) co_await AwaitNodeRoom();
      co_await AwaitTurn();
      std::vector<std::shared_ptr<const Run>> group;
      Applied end = applied_;
      size_t bytes = 0;
      uint64_t patched = 0;
      // Tiny rows take several times their encoded size, so a group stays well below a buffer.
      for (; next != runs.end() && bytes + patched <= BufferLimit() / 16; ++next) {
        const Run& run = *group.emplace_back(std::move(*next));
        HARBOR_CHECK(run.first == end.position + 1);
        end = {run.last, run.last_time_ms};
        bytes += run.entries.size();
        patched += run.patched_bytes;
      }
      co_await Write(bytes, end, [buffer = active_, spans = spans_, group = std::move(group)] {
        spans->NoteEntries(group);
        for (const auto& run : group) {
          buffer->Apply(run->entries);
        }
      });
    }
  }

  Task<> Adopt(std::unique_ptr<WarmBuffer> buffer) override {
    const auto& warm = dynamic_cast<const RocksWarmBuffer&>(*buffer);
    HARBOR_CHECK(writes_ == 0 && !writing_ && warm.first == applied_.position + 1);
    active_ = warm.rows;
    co_await Write(0, warm.end, [spans = spans_] { spans->NoteUnknownRows(); });
  }

  bool HasRoomForLargeRun() const override {
    return !NodeIsCrowded() && !IsFull(/*after_bytes=*/kMaxValueBytes + kMiB);
  }

  bool NodeIsCrowded() const override { return node_->frozen_bytes >= NodeRoom(); }

  Task<> Load(Rows rows, Applied at) override {
    co_await AwaitTurn();
    size_t bytes = 0;
    for (const auto& [key, value] : rows) {
      bytes += key.size() + value.size();
    }
    co_await Write(bytes, at, [buffer = active_, spans = spans_, rows = std::move(rows)] {
      spans->NoteUnknownRows();
      for (const auto& [key, value] : rows) {
        ParseRow(key, value);
        buffer->Put(key, value);
      }
    });
  }

  Applied applied() const override { return applied_; }
  Applied flushed() const override { return tables_->applied(); }
  uint64_t compaction_backlog() const override { return database_->gauges().backlog; }

  // The limit falls by equal factors, so it comes to rest at whatever rate the disks can sustain.
  uint64_t intake_limit() const override {
    const double lateness = std::max(database_->gauges().lateness.load(), FlushLateness());
    if (lateness == 0) return 0;
    return static_cast<uint64_t>(kFastestIntake *
                                 std::pow(kSlowestIntake / kFastestIntake, lateness));
  }

  Task<> Flush() override {
    bridge_->Check();
    if (dirty_ && !writable_) Fail(Fault::kUnavailable, "the log's files cannot be written");
    const uint64_t target = buffers_stored_ + frozen_.size() + (dirty_ ? 1 : 0);
    freeze_wanted_ = dirty_;
    FreezeIfDue();
    while (buffers_stored_ < target) {
      co_await changed_.Wait();
      bridge_->Check();
    }
  }

  Task<> Settle() override {
    if (writable_) co_await BlockingOnTables([database = database_] { database->Settle(); });
  }

  Task<> Reclaim() override {
    if (writable_) co_await BlockingOnTables([database = database_] { database->Reclaim(); });
  }

  Task<bool> Purge() override {
    if (!writable_) Fail(Fault::kUnavailable, "the log's files cannot be written");
    for (const Position position = flushed().position; database_->HasSnapshotBefore(position);) {
      co_await Sleep(kSnapshotLookInterval);
      bridge_->Check();
    }
    co_return co_await BlockingOnTables([database = database_] { return database->Purge(); });
  }

  std::shared_ptr<const Snapshot> TakeSnapshot() override {
    if (!snapshot_) {
      std::shared_ptr<const Snapshot> below = tables_;
      for (const Frozen& frozen : frozen_) {
        below = Layered(std::move(below), frozen.view, frozen.applied);
      }
      snapshot_ = spans_->Skipping(Layered(std::move(below), active_view_, applied_), writes_);
    }
    return snapshot_;
  }

 private:
  struct Frozen {
    std::shared_ptr<const WriteBuffer::View> view;
    Applied applied;
    size_t bytes;
    size_t largest_value;
    uint64_t patched_bytes;
  };

  size_t MemoryShare() const { return demand_.ShareOf(node_->all_buffers_bytes); }
  // Logs with equal loads would otherwise all flush at the same moment, every time.
  static size_t RandomFill() { return 60 + Random() % 41; }

  size_t BufferLimit() const { return std::min(node_->buffer_bytes, MemoryShare() / 2); }

  uint64_t PatchLimit() const { return std::min<uint64_t>(BufferLimit(), files_.PatchBytes()); }

  // An engine that cannot write has no frozen buffer, and holds all that it replays.
  bool IsFull(size_t after_bytes = 0) const {
    if (frozen_.size() >= kMostFrozen) return true;
    uint64_t patched = 0;
    for (const Frozen& frozen : frozen_) {
      patched += frozen.patched_bytes;
    }
    if (patched > 2 * PatchLimit()) return true;
    if (frozen_.empty()) return false;
    // Other logs may still hold what they froze when their shares were larger.
    return frozen_bytes_ + active_->bytes() + after_bytes >= MemoryShare() ||
           node_->frozen_bytes >= node_->all_buffers_bytes;
  }

  // Rises from 0 to 1 as the last of the log's memory fills behind a flush.
  double FlushLateness() const {
    if (frozen_.empty()) return 0;
    const double used = std::max(static_cast<double>(frozen_bytes_ + active_bytes_) / MemoryShare(),
                                 static_cast<double>(frozen_.size()) / kMostFrozen);
    return std::clamp((used - kLateMemoryShare) / (1 - kLateMemoryShare), 0.0, 1.0);
  }

  // Reads wait for what is committed, so that is then applied beyond the log's share of memory.
  // Little more comes: full disks take only deletes, and ration them.
  bool LacksRoomToFlush() const {
    return !frozen_.empty() && Now() >= flush_began_ + kStuckFlush && files_.IsFull();
  }

  Task<> AwaitTurn() {
    bridge_->Check();
    while (writing_ || (IsFull() && !LacksRoomToFlush())) {
      co_await changed_.WaitFor(kStuckFlush);
      bridge_->Check();
    }
  }

  // A large write can exceed a log's whole share, so it waits while the node's frozen buffers hold
  // this much.
  size_t NodeRoom() const { return node_->all_buffers_bytes / 4 + BufferLimit(); }

  // A commit has found room beforehand, but another log may have frozen a buffer since.
  Task<> AwaitNodeRoom() {
    while (node_->frozen_bytes >= NodeRoom() + BufferLimit()) {
      if (!co_await node_->thawed.WaitFor(kStuckFlush) && files_.IsFull()) break;
      bridge_->Check();
    }
  }

  void Thaw(size_t bytes) {
    frozen_bytes_ -= bytes;
    node_->frozen_bytes -= bytes;
    node_->thawed.Notify();
  }

  void SetActiveBytes(size_t bytes) {
    node_->active_bytes += bytes - std::exchange(active_bytes_, bytes);
  }

  // `fill` adds about `bytes` to the active buffer, and owns all it touches.
  template <class Fill>
  Task<> Write(size_t bytes, Applied end, Fill fill) {
    writing_ = true;  // It stays set after an error, so that half of a write is never stored.
    try {
      if (bytes <= kMaxInlineBytes) {
        fill();
      } else {
        co_await Blocking(std::move(fill));
        changed_.Notify();
      }
    } catch (const Error& error) {
      Break(error);
      throw;
    }
    writing_ = false;
    dirty_ = true;
    applied_ = end;
    ++writes_;
    demand_.Add(active_->bytes() - active_bytes_, node_->all_buffers_bytes);
    SetActiveBytes(active_->bytes());
    active_view_ = active_->TakeView();
    snapshot_.reset();
    FreezeIfDue();
  }

  void FreezeIfDue() {
    if (writing_ || !dirty_ || !writable_) return;
    const bool is_full = active_->bytes() >= BufferLimit() / 100 * fill_percent_ ||
                         active_->patched_bytes() > PatchLimit();
    if (!freeze_wanted_ && (!is_full || frozen_.size() >= kMostFrozen)) return;
    fill_percent_ = RandomFill();
    frozen_.push_back({active_view_, applied_, active_->bytes(), active_->largest_value(),
                       active_->patched_bytes()});
    frozen_bytes_ += active_->bytes();
    node_->frozen_bytes += active_->bytes();
    // The index of the next buffer is made large enough at once, but never a large part of it.
    StartBuffer(std::min(active_->rows(), BufferLimit() / 128));
    RenewTables(flushed());
    changed_.Notify();
  }

  void RenewTables(Applied flushed) {
    tables_ = database_->TakeSnapshot(flushed, buffers_stored_ + frozen_.size());
    snapshot_.reset();
  }

  void StartBuffer(size_t expected_rows) {
    active_ = std::make_shared<WriteBuffer>(expected_rows);
    active_view_ = active_->TakeView();
    SetActiveBytes(0);
    dirty_ = freeze_wanted_ = false;
  }

  Task<> StoreFrozen() {
    for (Instant next_flush_of_patches;;) {
      while (frozen_.empty()) {
        co_await changed_.Wait();
      }
      flush_began_ = Now();
      if (frozen_.front().patched_bytes > files_.PatchBytes()) {
        co_await SleepUntil(next_flush_of_patches);
        next_flush_of_patches = Now() + kPatchFlushInterval;
      }
      co_await BlockingOnTables([database = database_, frozen = frozen_.front(), tables = tables_,
                                 gates = node_->flush_gates, full = files_.IsFull()]() mutable {
        database->Store(*frozen.view, std::move(tables), frozen.applied, *gates,
                        frozen.largest_value, full);
      });
      const Applied flushed = frozen_.front().applied;
      Thaw(frozen_.front().bytes);
      frozen_.pop_front();
      ++buffers_stored_;
      RenewTables(flushed);
      changed_.Notify();
    }
  }

  void Break(const Error& error) {
    bridge_->Break(error);
    changed_.Notify();
    node_->thawed.Notify();
  }

  const std::shared_ptr<RocksNode> node_;
  DemandShares::User demand_{node_->buffers};
  const FileStore& files_;
  const std::shared_ptr<FileBridge> bridge_;
  const std::shared_ptr<Database> database_;
  std::optional<TableKeeper> keeper_;
  bool writable_ = false;

  std::shared_ptr<const Snapshot> tables_;
  std::deque<Frozen> frozen_;  // Oldest first.
  size_t frozen_bytes_ = 0;
  uint64_t buffers_stored_ = 0;
  Instant flush_began_;

  std::shared_ptr<WriteBuffer> active_;
  std::shared_ptr<const WriteBuffer::View> active_view_;  // At `applied_`.
  size_t active_bytes_ = 0;                               // Likewise.
  Applied applied_;
  uint64_t writes_ = 0;
  const std::shared_ptr<EmptySpans> spans_ = std::make_shared<EmptySpans>();
  bool writing_ = false;
  bool dirty_ = false;  // Whether `active_` has taken a write, even one with no rows.
  bool freeze_wanted_ = false;
  size_t fill_percent_ = RandomFill();

  std::shared_ptr<const Snapshot> snapshot_;  // Made when first asked for.
  Signal changed_;
  Scope scope_{[this](const Error& error) { Break(error); }};
};

}  // namespace

RocksEngineFactory::RocksEngineFactory(RocksOptions options)
    : half_bytes_(options.memory_bytes / 2) {
  if (options.memory_bytes < kMinMemoryBytes) {
    Fail(Fault::kInvalid, "the engine needs at least {} MiB of memory", kMinMemoryBytes / kMiB);
  }
  if (options.compaction_threads < 1) Fail(Fault::kInvalid, "the engine needs a compaction thread");
  const size_t buffer_bytes = std::min(options.buffer_bytes, half_bytes_ / 2);
  node_ = std::make_shared<RocksNode>(RocksNode{
      .database_options = TunedOptions(half_bytes_, buffer_bytes, options.compaction_threads),
      .buffer_bytes = buffer_bytes,
      .all_buffers_bytes = half_bytes_,
      // Each flush and compaction holds a part, and then its coded copies too.
      .part_bytes = std::clamp(options.memory_bytes / 24, 2 * kMiB, kMaxTableExtentBytes),
      .merge_ratio = options.merge_ratio,
      .local_cache = std::move(options.local_cache),
      .admit_fill = std::move(options.admit_fill),
  });
}

RocksEngineFactory::~RocksEngineFactory() { node_->closing.clear(); }

void RocksEngineFactory::ScaleMemory(double cache_share, double buffers_share) {
  const auto half = static_cast<double>(half_bytes_);
  CacheOf(node_->database_options)->SetCapacity(static_cast<size_t>(half * cache_share));
  node_->all_buffers_bytes = static_cast<size_t>(half * buffers_share);
}

Task<std::unique_ptr<Engine>> RocksEngineFactory::Open(FileStore& files) {
  auto engine = std::make_unique<RocksEngine>(node_, files);
  co_await engine->Open(files);
  co_return engine;
}

std::unique_ptr<WarmBuffer> RocksEngineFactory::NewWarmBuffer() {
  return std::make_unique<RocksWarmBuffer>(node_);
}

Task<> RocksEngineFactory::Warm(FileStore& files) {
  if (!node_->local_cache) co_return;
  const auto bridge = std::make_shared<FileBridge>(files, node_->large_reads, node_->part_bytes);
  const std::unique_ptr<FileBridge, decltype([](FileBridge* open) { open->Close(); })> closing(
      bridge.get());
  const StoredFiles stored = co_await ListStoredFiles(files, node_->local_cache);
  co_await FetchTails(bridge, stored.tables, node_->admit_fill);
}

}  // namespace harbor
