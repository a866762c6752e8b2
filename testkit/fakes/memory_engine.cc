#include "testkit/fakes/memory_engine.h"

#include <algorithm>

#include "core/runtime/future.h"
#include "log/state/row_map.h"

namespace harbor {
namespace {

const std::string kManifest = "manifest";
const std::string kNextManifest = "manifest.next";

struct Manifest {
  Applied applied;
  std::vector<std::string> tables;  // Oldest first.
  uint64_t tables_made = 0;
  HARBOR_FIELDS(applied, tables, tables_made);
};

// Has its rows in memory, but acts as if some were not.
class ColdSnapshot final : public Snapshot {
 public:
  ColdSnapshot(std::shared_ptr<const Snapshot> rows, const MemoryEngineOptions& options)
      : rows_(std::move(rows)), misses_(options.misses), wait_(options.wait) {}

  Applied applied() const override { return rows_->applied(); }
  std::optional<Bytes> Get(BytesView row_key) const override {
    if (misses_(row_key)) wait_();
    return rows_->Get(row_key);
  }
  void Scan(BytesView from, BytesView to, const RowVisitor& visit) const override {
    if (misses_(from)) wait_();
    rows_->Scan(from, to, visit);
  }
  void Walk(BytesView from, BytesView to, const RowVisitor& visit,
            const GapVisitor& gap) const override {
    if (misses_(from)) wait_();
    rows_->Walk(from, to, visit, gap);
  }
  FetchedRows GetMany(std::vector<Bytes> row_keys) const override {
    if (std::ranges::any_of(row_keys, misses_)) wait_();
    return rows_->GetMany(std::move(row_keys));
  }
  FetchedRows GetCached(std::vector<Bytes> row_keys) const override {
    std::erase_if(row_keys, misses_);
    return rows_->GetCached(std::move(row_keys));
  }
  Task<FetchedRows> GetOnLoop(std::vector<Bytes> row_keys) const override {
    std::erase_if(row_keys, misses_);
    co_await NextTurn();  // As if for another node.
    co_return co_await rows_->GetOnLoop(std::move(row_keys));
  }
  bool KnownAbsent(BytesView row_key) const override {
    return !misses_(row_key) && rows_->KnownAbsent(row_key);
  }

 private:
  const std::shared_ptr<const Snapshot> rows_;
  const std::function<bool(BytesView row_key)> misses_;
  const std::function<void()> wait_;
};

class MemoryEngine final : public Engine {
 public:
  MemoryEngine(FileStore& files, MemoryEngineOptions options)
      : files_(files), options_(std::move(options)) {}

  Task<> Recover() {
    if (files_.SizeOf(kManifest)) {
      manifest_ = UnpackVersioned<Manifest>(kRowFormatVersion, "the engine's manifest",
                                            co_await ReadWhole(kManifest));
    }
    RowMap rows;
    for (const std::string& table : manifest_.tables) {
      rows.Apply(RowMap::Decode(co_await ReadWhole(table)));
    }
    Push(std::move(rows), manifest_.applied);
    if (files_.writable()) co_await RemoveUnlisted();
    scope_.Spawn(FlushWhenWanted());
  }

  Task<> Apply(std::vector<std::shared_ptr<const Run>> runs) override {
    Applied end = applied();
    size_t bytes = 0;
    RowMap changes;
    for (const auto& run : runs) {
      HARBOR_CHECK(run->first == end.position + 1);
      ForEachEffect(run->entries, [&](const Effect& effect) { changes.Apply(effect); });
      end = {run->last, run->last_time_ms};
      bytes += run->entries.size();
    }
    co_await Write(std::move(changes), end, bytes);
  }

  Task<> Load(Rows rows, Applied at) override {
    size_t bytes = 0;
    RowMap changes;
    for (auto& [key, value] : rows) {
      ParseRow(key, value);
      bytes += key.size() + value.size();
      changes.Set(key, std::move(value));
    }
    co_await Write(std::move(changes), at, bytes);
  }

  Applied applied() const override { return layers_.back().snapshot->applied(); }
  Applied flushed() const override { return manifest_.applied; }
  uint64_t intake_limit() const override { return options_.intake_limit; }

  Task<> Flush() override {
    if (flushed_writes_ < writes_ && !files_.writable()) {
      Fail(Fault::kUnavailable, "the log's files cannot be written");
    }
    const uint64_t target = wanted_writes_ = writes_;
    changed_.Notify();
    while (flushed_writes_ < target) {
      co_await AwaitChange();
    }
  }

  std::shared_ptr<const Snapshot> TakeSnapshot() override {
    if (!options_.misses) return layers_.back().snapshot;
    return std::make_shared<ColdSnapshot>(layers_.back().snapshot, options_);
  }

 private:
  struct Layer {
    std::shared_ptr<const RowMap> changes;
    std::shared_ptr<const Snapshot> snapshot;  // Of this layer over those before it.
  };

  Task<Bytes> ReadWhole(std::string name) {
    const std::optional<uint64_t> size = files_.SizeOf(name);
    if (!size) Fail(Fault::kCorrupt, "the engine's file {} is missing", name);
    co_return co_await files_.Read(name, 0, *size, Priority::kRead);
  }

  Task<> AwaitChange() {
    if (!failure_) co_await changed_.Wait();
    if (failure_) throw *failure_;
  }

  Task<> Write(RowMap changes, Applied end, size_t bytes) {
    while (unflushed_bytes_ >= 2 * options_.buffer_bytes && files_.writable()) {
      wanted_writes_ = writes_;
      changed_.Notify();
      co_await AwaitChange();
    }
    co_await Blocking([] {});  // Takes a while, as a real engine may.
    if (failure_) throw *failure_;
    unflushed_.Apply(changes);
    unflushed_bytes_ += bytes;
    ++writes_;
    Push(std::move(changes), end);
    if (unflushed_bytes_ >= options_.buffer_bytes && files_.writable()) {
      wanted_writes_ = writes_;
      changed_.Notify();
    }
  }

  // Snapshots share layers, so none is ever changed. Merging those of like size keeps them few.
  void Push(RowMap changes, Applied end) {
    while (!layers_.empty() && layers_.back().changes->size() <= 2 * changes.size()) {
      RowMap merged = *layers_.back().changes;
      merged.Apply(changes);
      changes = std::move(merged);
      layers_.pop_back();
    }
    auto below = layers_.empty() ? EmptySnapshot() : layers_.back().snapshot;
    auto top = std::make_shared<const RowMap>(std::move(changes));
    layers_.push_back({top, Layered(std::move(below), top, end)});
  }

  Task<> FlushWhenWanted() {
    while (true) {
      while (flushed_writes_ >= wanted_writes_) {
        co_await changed_.Wait();
      }
      co_await FlushOnce();
    }
  }

  Task<> FlushOnce() {
    const uint64_t writes = writes_;
    Manifest next = manifest_;
    next.applied = applied();
    const RowMap table = std::exchange(unflushed_, {});
    unflushed_bytes_ = 0;
    const std::string name = fmt::format("{:06}.table", ++next.tables_made);
    if (next.tables.size() >= options_.max_tables && co_await MergeIfItFits(name)) {
      next.tables.clear();
    } else {
      co_await WriteTable(name, table.Encode(), Priority::kFlush);
    }
    next.tables.push_back(name);
    co_await files_.WriteSmall(kNextManifest, PackVersioned(kRowFormatVersion, next), false);
    co_await files_.Rename(kNextManifest, kManifest);
    manifest_ = std::move(next);
    co_await RemoveUnlisted();
    flushed_writes_ = writes;
    changed_.Notify();
  }

  Task<bool> MergeIfItFits(std::string name) {
    const Result<> written =
        co_await Try(WriteTable(std::move(name), LiveRows().Encode(), Priority::kCompaction));
    if (!written.ok() && !written.Is(Fault::kNoSpace)) throw Error(written.error());
    co_return written.ok();
  }

  RowMap LiveRows() const {
    RowMap live;
    layers_.back().snapshot->Scan("", "", [&](BytesView key, BytesView value) {
      if (!IsDroppable(key, value, applied().time_ms)) live.Set(key, Bytes(value));
      return true;
    });
    return live;
  }

  Task<> WriteTable(std::string name, Bytes bytes, Priority priority) {
    const auto writer = files_.NewTable();
    for (size_t offset = 0; offset < bytes.size(); offset += options_.part_bytes) {
      co_await writer->Add(bytes.substr(offset, options_.part_bytes), priority);
    }
    co_await writer->Finish(name);
  }

  Task<> RemoveUnlisted() {
    for (const std::string& name : files_.List()) {
      if (name == kManifest || std::ranges::count(manifest_.tables, name) > 0) continue;
      co_await files_.Remove(name);
    }
  }

  FileStore& files_;
  const MemoryEngineOptions options_;
  Manifest manifest_;
  std::vector<Layer> layers_;
  RowMap unflushed_;
  size_t unflushed_bytes_ = 0;
  // Counts of calls, since Load changes rows without moving the position.
  uint64_t writes_ = 0;
  uint64_t wanted_writes_ = 0;
  uint64_t flushed_writes_ = 0;
  std::optional<Error> failure_;
  Signal changed_;
  Scope scope_{[this](const Error& error) {
    failure_ = error;
    changed_.Notify();
  }};
};

}  // namespace

Task<std::unique_ptr<Engine>> MemoryEngineFactory::Open(FileStore& files) {
  auto engine = std::make_unique<MemoryEngine>(files, options_);
  co_await engine->Recover();
  co_return engine;
}

}  // namespace harbor
