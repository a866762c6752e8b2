#include "rocks/memtable_engine.h"

#include <rocksdb/db.h>

#include "rocks/store_file_system.h"
#include "rocks/thread_role.h"
#include "runtime/future.h"
#include "state/row_layer.h"
#include "state/rows.h"

namespace harbor {
namespace {

void Check(const rocksdb::Status& status) {
  if (!status.ok()) Fail(Fault::kUnavailable, "{}", status.ToString());
}

struct Roles final : rocksdb::EventListener {
  void OnCompactionBegin(rocksdb::DB*, const rocksdb::CompactionJobInfo&) override {
    thread_role = ThreadRole::kCompactor;
  }
  void OnFlushBegin(rocksdb::DB*, const rocksdb::FlushJobInfo&) override {
    thread_role = ThreadRole::kFlusher;
  }
};

struct Db {
  std::unique_ptr<rocksdb::Env> env;
  std::unique_ptr<rocksdb::DB> db;
};

class Pinned final : public Snapshot {
 public:
  Pinned(std::shared_ptr<Db> db, Applied applied) : db_(std::move(db)), applied_(applied) {
    options_.total_order_seek = true;
    options_.snapshot = db_->db->GetSnapshot();
  }
  ~Pinned() override { db_->db->ReleaseSnapshot(options_.snapshot); }
  Applied applied() const override { return applied_; }
  std::optional<Bytes> Get(BytesView key) const override {
    Bytes value;
    const rocksdb::Status status = db_->db->Get(options_, key, &value);
    if (status.IsNotFound()) return std::nullopt;
    Check(status);
    return value;
  }
  void Scan(BytesView from, BytesView to, const RowVisitor& visit) const override {
    const std::unique_ptr<rocksdb::Iterator> row(db_->db->NewIterator(options_));
    for (row->Seek(std::max(from, BytesView("A"))); row->Valid(); row->Next()) {
      if (!to.empty() && row->key().ToStringView() >= to) return;
      if (!visit(row->key().ToStringView(), row->value().ToStringView())) return;
    }
    Check(row->status());
  }

 private:
  std::shared_ptr<Db> db_;
  Applied applied_;
  rocksdb::ReadOptions options_;
};

struct MemtableEngine final : Engine {
  ~MemtableEngine() override { bridge->Close(); }

  Task<> Apply(std::vector<std::shared_ptr<const Run>> runs) override {
    if (runs.empty()) co_return;
    snapshot = co_await Blocking([db = db, runs = std::move(runs), sort = sort_batches] {
      thread_local std::vector<RowChange> changes;
      std::vector<const RowChange*> order;
      size_t count = 0;
      for (const auto& run : runs) {
        ForEachEffect(run->entries, [&](const Effect& effect) {
          if (count == changes.size()) changes.emplace_back();
          changes[count++].Assign(effect);
        });
      }
      for (size_t i = 0; i < count; ++i)
        order.push_back(&changes[i]);
      if (sort) std::ranges::stable_sort(order, {}, &RowChange::key);
      rocksdb::WriteBatch batch(count * 200);
      for (size_t i = 0; i < count; ++i) {
        const RowChange& change = *order[i];
        if (sort && i + 1 < count && order[i + 1]->key == change.key) continue;
        HARBOR_CHECK(change.op == RowChange::Op::kPut);
        const rocksdb::Slice key = change.key;
        const rocksdb::Slice value[] = {change.value_head, change.value_tail};
        Check(batch.Put({&key, 1}, {value, 2}));
      }
      const Applied end{runs.back()->last, runs.back()->last_time_ms};
      Check(batch.Put("@", Pack(end)));
      rocksdb::WriteOptions options;
      options.disableWAL = true;
      Check(db->db->Write(options, &batch));
      return std::make_shared<Pinned>(db, end);
    });
  }
  Task<> Load(Rows, Applied) override { Fail(Fault::kRefused, "not in this experiment"); }
  Task<> Flush() override { Fail(Fault::kRefused, "not in this experiment"); }
  Applied applied() const override { return snapshot->applied(); }
  Applied flushed() const override {
    return {applied().position - std::min<Position>(applied().position, 1'500'000)};
  }
  std::shared_ptr<const Snapshot> TakeSnapshot() override { return snapshot; }

  bool sort_batches = false;
  std::shared_ptr<FileBridge> bridge;
  std::shared_ptr<Db> db = std::make_shared<Db>();
  std::shared_ptr<const Snapshot> snapshot;
};

}  // namespace

Task<std::unique_ptr<Engine>> OpenMemtableEngine(rocksdb::Options options, FileStore& files,
                                                 bool sort_batches) {
  auto engine = std::make_unique<MemtableEngine>();
  engine->sort_batches = sort_batches;
  engine->bridge = std::make_shared<FileBridge>(files);
  Db& db = *engine->db;
  db.env =
      rocksdb::NewCompositeEnv(NewStoreFileSystem(engine->bridge, co_await ListStoredFiles(files)));
  options.env = db.env.get();
  options.create_if_missing = true;
  options.allow_concurrent_memtable_write = false;
  options.listeners.push_back(std::make_shared<Roles>());
  engine->snapshot = co_await Blocking([&] {
    const ScopedRole role(ThreadRole::kOpener);
    rocksdb::DB* opened = nullptr;
    Check(rocksdb::DB::Open(options, kRocksFolder, &opened));
    db.db.reset(opened);
    Bytes record;
    const bool found = opened->Get({}, "@", &record).ok();
    return std::make_shared<Pinned>(engine->db, found ? Unpack<Applied>(record) : Applied());
  });
  co_return engine;
}

}  // namespace harbor
