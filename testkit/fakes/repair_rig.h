#pragma once

// For tests only: one log's repair, over a catalog that is kept in memory.

#include <numeric>

#include "storage/repair/repairer.h"
#include "testkit/fakes/store_rig.h"

namespace harbor {

class MemoryCatalog final : public Catalog {
 public:
  explicit MemoryCatalog(CopyIds& ids) : ids_(ids) {}

  CopyIds& ids() override { return ids_; }
  const ExtentTable& sealed() const override { return extents; }
  std::vector<Extent> open() const override { return open_extents; }
  bool Fading(const CopyId& extent) const override { return fading.contains(extent); }
  bool writable() const override { return can_write; }

  Task<> CatchUpExtras() override { co_return; }
  void Abandon(const CopyId& extent) override { abandoned.insert(extent); }

  Task<> Replace(CopyId extent, size_t index, Holder holder, Draft /*draft*/) override {
    commit_times.insert(Now());
    co_await Sleep(commit_time);
    if (std::optional<Extent> found = extents.Find(extent)) {
      std::swap(found->holders[index], holder);
      extents.Put(*found);
      replaced.push_back(extent);
    }
    repair->Release({holder});
  }

  Task<> Narrow(CopyId extent, BlockSet kept) override {
    co_await Sleep(commit_time);
    if (std::optional<Extent> found = extents.Find(extent)) {
      repair->Release(found->KeepOnly(kept));
      extents.Put(*found);
    }
  }

  WallMs scrubbed_through() const override { return scrubbed_through_ms_; }
  Task<> RecordScrub(WallMs through_ms) override {
    co_await Sleep(commit_time);
    scrubbed_through_ms_ = through_ms;
  }

  std::vector<CopyId> noted_damage() const override { return noted_damage_; }
  Task<> RecordDamage(std::vector<CopyId> damaged) override {
    if (takes_notes) noted_damage_ = std::move(damaged);
    co_return;
  }

  ExtentTable extents;
  std::vector<Extent> open_extents;
  std::set<CopyId> fading;
  bool can_write = true;
  bool takes_notes = false;
  Duration commit_time = 2ms;
  std::set<CopyId> abandoned;
  std::vector<CopyId> replaced;
  std::set<Instant> commit_times;
  LogRepair* repair = nullptr;

 private:
  CopyIds& ids_;
  WallMs scrubbed_through_ms_ = WallNow();
  std::vector<CopyId> noted_damage_;
};

class RepairRig : public StoreRig {
 public:
  // A further log, which one of the nodes owns.
  struct OwnedLog {
    explicit OwnedLog(LogId log) : ids(log, kEpoch) {}

    CopyIds ids;
    MemoryCatalog catalog{ids};
    std::unique_ptr<LogRepair> repair;
  };

  RepairRig(Code code, size_t count, RepairOptions options = {}, uint64_t seed = 1)
      : StoreRig(code, count, seed) {
    const auto read_lag = [this] { return lag; };
    on_start = [this, read_lag, options](Node& node) {
      const auto entered = node.machine.Enter();
      workers_[node.member.id()] = &node.machine.Own(
          Repairer::Create(*node.cluster, *node.server, *node.store, read_lag, options));
    };
    for (auto& [id, node] : nodes) {
      on_start(node);
    }
    store_ = world.Run(BlockStore::Open(world.tester().disk(), server_, Incarnation{1}, {}));
    owner_ = Repairer::Create(cluster, server_, *store_, read_lag, options);
    Adopt();
  }

  // As a new owner of the log would.
  void TakeOver() {
    repair.reset();
    ids = CopyIds(kLog, Epoch{Raw(ids.epoch()) + 1});
    Adopt();
  }

  Extent Seal(Written written) {
    const CopyId id = written.extent().id;
    for (size_t index = 0; index < written.extent().holders.size(); ++index) {
      originals_[id].push_back(CopyOf(written.extent(), index));
    }
    catalog.extents.Put(written.extent());
    return written.extent();
  }

  void Fill(size_t tables, size_t table_bytes = 100'000, size_t logs = 3) {
    for (size_t i = 0; i < tables; ++i) {
      Seal(WriteTable(table_bytes));
    }
    for (size_t i = 0; i < logs; ++i) {
      Seal(WriteLog({17, 5000, 0, 1234}));
    }
  }

  OwnedLog& AddLog(Node& owner, size_t tables, size_t table_bytes) {
    OwnedLog& log = owner.machine.Own(std::make_unique<OwnedLog>(LogId{++logs_added_}));
    AddTables(log, tables, table_bytes);
    const auto entered = owner.machine.Enter();
    log.repair = workers_.at(owner.member.id())->Adopt(log.catalog);
    log.catalog.repair = log.repair.get();
    return log;
  }

  void AddTables(OwnedLog& log, size_t tables, size_t table_bytes) {
    for (size_t i = 0; i < tables; ++i) {
      const Bytes payload = RandomBytes(world.rng(), table_bytes);
      log.catalog.extents.Put(
          world.Run(WriteTableExtent(cluster, log.ids, payload, Priority::kFlush)).extent);
    }
  }

  // From now on every disk takes commits, as under a load of writes.
  void KeepBusy() {
    const CopyId copy = *CopyIds(LogId{++logs_added_}, kEpoch).Next(StreamKind::kLog);
    scope_.Spawn(Commit(*store_, copy, Incarnation{1}));
    for (auto& [id, node] : nodes) {
      if (!node.machine.running()) continue;
      const auto entered = node.machine.Enter();
      node.machine.Own(std::make_unique<Scope>())
          .Spawn(Commit(*node.store, copy, node.member.incarnation));
    }
  }

  void Evict(Node& node) {
    Kill(node);
    SetDuty(node, Duty::kEvicted);
  }

  void Wipe(Node& node) {
    Kill(node);
    node.machine.drive().Wipe();
    Start(node);
  }

  uint64_t Degraded() const {
    const std::vector<uint64_t> by_lost = repair->health().stripes_by_lost;
    return std::accumulate(by_lost.begin() + 1, by_lost.end(), uint64_t{0});
  }

  bool Heals(Duration limit = 30s) {
    for (Duration waited{}; waited < limit; waited += 100ms) {
      world.RunFor(100ms);
      const StripeHealth health = repair->health();
      if (health.surveyed && Degraded() == 0 && health.bytes_to_rebuild == 0) return true;
    }
    return false;
  }

  // Whether every copy is on a live node of its own, byte for byte as first written. Repair's own
  // word is not taken for it.
  bool Whole() {
    for (const Extent& extent : catalog.extents) {
      std::set<NodeId> seen;
      for (size_t index = 0; index < extent.holders.size(); ++index) {
        if (!HolderOf(extent, index).machine.running()) return false;
        if (!seen.insert(extent.holders[index].node).second) return false;
        if (CopyOf(extent, index) != originals_.at(extent.id)[index]) return false;
      }
    }
    return true;
  }

  size_t CopiesOn(Node& node) {
    const auto files = node.machine.drive().Files();
    return std::ranges::count_if(
        files, [](const auto& file) { return file.first.starts_with("blocks/0/"); });
  }

  RepairCounters Counters() {
    RepairCounters total;
    for (const auto& [id, worker] : workers_) {
      if (!nodes.at(id).machine.running()) continue;
      total.bytes_read += worker->counters().bytes_read;
      total.bytes_rebuilt += worker->counters().bytes_rebuilt;
    }
    return total;
  }

  Node& First() { return nodes.begin()->second; }

  Duration lag{};
  MemoryCatalog catalog{ids};

 private:
  static Task<> Commit(BlockStore& store, CopyId copy, Incarnation incarnation) {
    const Bytes bytes(64 * kKiB, 'x');
    for (uint64_t offset = 0;; offset += bytes.size()) {
      co_await store.Append({copy, incarnation, offset, Priority::kCommit, bytes});
      co_await Sleep(1s);
    }
  }

  void Adopt() {
    repair = owner_->Adopt(catalog);
    catalog.repair = repair.get();
  }

  std::map<NodeId, Repairer*> workers_;
  std::map<CopyId, std::vector<Bytes>> originals_;
  RpcServer server_;
  std::unique_ptr<BlockStore> store_;
  std::unique_ptr<Repairer> owner_;
  uint32_t logs_added_ = 0;
  Scope scope_;

 public:
  std::unique_ptr<LogRepair> repair;  // Last, so that it goes first.
};

}  // namespace harbor
