// The real directory, takeover and ledger, on simulated nodes. The extents that the directory
// lists are made up, and are never read.

#include <jemalloc/jemalloc.h>

#include "bench/directory/costs.h"
#include "storage/repair/ledger.h"
#include "testkit/fakes/log_rig.h"

namespace harbor::bench {
namespace {

constexpr int kRepeats = 20;
constexpr size_t kManifestBytesPerEdit = 200;
constexpr size_t kGroups = 1000;

class LargeLog {
 public:
  explicit LargeLog(const Shape& shape) : shape_(shape), rig_(shape.code, shape.nodes) {
    rig_.world.fabric().within_site.bytes_per_second = 10'000'000'000 / 8;
    for (size_t i = 0; i < kGroups; ++i) {
      groups_.push_back(PlaceInGroup(rig_.cluster, i));
    }
  }

  void Measure() {
    Create();
    MeasureEdits();
    Timed("move to a new extent", [&] { Move(); });
    Timed("takeover, just after a move", [&] { TakeOverAgain(); });
    const size_t between_moves = EditUntilMoved(SIZE_MAX);
    Report("tables replaced between moves", static_cast<double>(between_moves), "");
    EditUntilMoved(between_moves * 9 / 10);
    Timed("takeover, just before a move", [&] { TakeOverAgain(); });
    MeasureRepair();
  }

 private:
  Extent MadeUp(StreamKind kind, uint64_t payload_bytes) {
    Extent extent = NewExtent(rig_.cluster, ids_, kind, groups_[Random() % kGroups]).extent;
    extent.payload_bytes = payload_bytes;
    extent.length = payload_bytes / shape_.code.k;
    extent.stripes = extent.length / kMaxCellBytes;
    if (kind == StreamKind::kTable) extent.layout = Layout::kPlainCells;
    while (kind == StreamKind::kTable && extent.checksums.size() < extent.holders.size()) {
      extent.checksums.push_back(static_cast<uint32_t>(Random()));
    }
    return extent;
  }

  static std::string TableName(size_t number) { return fmt::format("{:07}.sst", number); }

  Edit NewTable() {
    Edit::WriteFile write{.name = TableName(tables_made_++)};
    for (uint64_t at = 0; at < shape_.table_bytes; at += shape_.extent_bytes) {
      const uint64_t bytes = std::min(shape_.table_bytes - at, shape_.extent_bytes);
      write.extents.push_back(MadeUp(StreamKind::kTable, bytes));
    }
    return {.write_file = std::move(write)};
  }

  // What a compaction does for each table.
  std::vector<Edit> ReplaceOldestTable() {
    const Edit::WriteFile append{"MANIFEST", Bytes(kManifestBytesPerEdit, 'm'), true};
    const Edit::MoveFile remove{TableName(tables_made_ - shape_.tables)};
    return {NewTable(), {.write_file = append}, {.move_file = remove}};
  }

  // Three checkpoints, each a hundredth of the tables behind the next.
  void Fill(DirectoryState& state) {
    while (tables_made_ < shape_.tables) {
      state.Apply(NewTable());
    }
    state.Apply({.write_file = Edit::WriteFile{"MANIFEST", Bytes(shape_.manifest_bytes, 'm')}});
    const Extent open = *state.open;
    const Extent spare = *state.spare;
    for (Position i = 0; i < shape_.log_extents; ++i) {
      const Extent sealed = MadeUp(StreamKind::kLog, 4 * kMiB);
      const Segment segment{sealed.id, i * 24'000 + 1, (i + 1) * 24'000, WallNow(), WallNow()};
      state.Apply({.roll = Edit::Roll{sealed, segment, open, spare}});
    }
    for (size_t i = 0; i < DirectoryState::kMaxCheckpoints; ++i) {
      state.Apply({.checkpoint = Checkpoint{.low = state.SealedEnd().position}});
      if (i == 0) state.Apply({.trim = Edit::Trim{state.settings.version, 1, 0}});
      for (size_t table = 0; table < shape_.tables / 100; ++table) {
        std::ranges::for_each(ReplaceOldestTable(), [&](const Edit& edit) { state.Apply(edit); });
      }
    }
  }

  static double AllocatedMb() {
    uint64_t epoch = 1;
    size_t bytes = 0;
    size_t size = sizeof bytes;
    mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch);
    mallctl("stats.allocated", &bytes, &size, nullptr, 0);
    return static_cast<double>(bytes) / 1e6;
  }

  void Create() {
    TakeOverAgain();
    rig_.world.RunUntil([&] { return directory().state().spare.has_value(); });
    DirectoryState state = directory().state();
    WinAgain();
    const double before = AllocatedMb();
    Fill(state);
    Report("directory: extents", static_cast<double>(state.extents.size()), "");
    Report("directory: memory", AllocatedMb() - before, "MB");
    taken_.directory = std::make_unique<Directory>(*context_, std::move(state), std::nullopt);
    rig_.world.Run(directory().Establish());
    Report("directory: snapshot", static_cast<double>(InUse().payload_bytes) / 1e6, "MB");
    TakeOverAgain();
  }

  void MeasureEdits() {
    DirectoryState state = directory().state();
    const size_t tables_made = tables_made_;
    const auto replace = [&] {
      std::ranges::for_each(ReplaceOldestTable(), [&](const Edit& edit) { state.Apply(edit); });
    };
    ReportCpu("replace a table", replace, kRepeats);
    tables_made_ = tables_made;
    const auto checkpoint = [&] {
      state.Apply({.checkpoint = Checkpoint{.low = state.SealedEnd().position}});
      state.Apply({.write_file = Edit::WriteFile{"MANIFEST", "m", true}});
      state.Apply({.trim = Edit::Trim{state.settings.version, 1, 0}});
    };
    ReportCpu("take a checkpoint and drop the oldest", checkpoint, kRepeats);
    const auto trim = [&] {
      const Position through = state.segments.empty() ? 0 : state.segments.front().last;
      state.Apply({.trim = Edit::Trim{state.settings.version, 0, through}});
    };
    ReportCpu("trim one log extent", trim, kRepeats);
    const LogEntries log(*context_, directory(), taken_.writer.get());
    DirectoryCatalog catalog(*context_, directory(), taken_.writer.get());
    const auto each_second = [&] {
      catalog.ExpectTrimThrough(log.last());
      std::ignore = log.stored_bytes();
    };
    ReportCpu("status and tidying, each second", each_second, kRepeats);
  }

  void Move() {
    const CopyId before = InUse().id;
    directory().Abandon();
    rig_.world.RunUntil([&] { return InUse().id != before && directory().extents().size() == 1; });
  }

  size_t EditUntilMoved(size_t most) {
    const CopyId before = InUse().id;
    size_t count = 0;
    for (; count < most && InUse().id == before; ++count) {
      for (Edit& edit : ReplaceOldestTable()) {
        rig_.world.Run(directory().Commit(std::move(edit)).Get());
      }
      rig_.world.RunFor(50ms);
    }
    return count;
  }

  void WinAgain() {
    taken_.writer.reset();
    retired_ = std::move(taken_.directory);
    retired_context_ = std::exchange(context_, rig_.Win());
  }

  void TakeOverAgain() {
    WinAgain();
    taken_ = rig_.world.Run(TakeOver(*context_));
  }

  // Nothing is rebuilt: this is only the search for what to rebuild.
  void MeasureRepair() {
    DirectoryCatalog catalog(*context_, directory(), taken_.writer.get());
    Ledger ledger(rig_.cluster, catalog, 0s);
    rig_.world.RunFor(5s);
    const auto holds_open_extent = [&](NodeId node) {
      return std::ranges::any_of(catalog.open(), [node](const Extent& extent) {
        return std::ranges::count(extent.holders, node, &Holder::node) > 0;
      });
    };
    const auto victim = std::ranges::find_if_not(groups_[0], holds_open_extent);
    const double before = AllocatedMb();
    Timed("plan the repair of a lost node", [&] {
      rig_.Kill(rig_.nodes.at(*victim));
      rig_.world.Run(ledger.Review());
    });
    Report("  to rebuild", static_cast<double>(ledger.health().bytes_to_rebuild) / 1e9, "GB");
    Report("  memory", AllocatedMb() - before, "MB");
  }

  // One thread runs the owner and all the holders. Simulated time counts only network and disks.
  template <class Work>
  void Timed(std::string_view what, Work work) {
    const Duration start = rig_.world.elapsed();
    ReportCpu(what, work);
    Report("  and waiting, simulated", static_cast<double>((rig_.world.elapsed() - start) / 1ms),
           "ms");
    retired_.reset();
  }

  Directory& directory() { return *taken_.directory; }
  Extent InUse() { return directory().extents().back(); }

  const Shape shape_;
  LogRig rig_;
  std::vector<std::vector<NodeId>> groups_;
  CopyIds ids_{LogRig::kLog, Epoch{0}};
  size_t tables_made_ = 0;
  std::unique_ptr<LogContext> retired_context_;
  std::unique_ptr<Directory> retired_;  // Freeing it is no cost of its heir.
  std::unique_ptr<LogContext> context_;
  TakenOver taken_;
};

}  // namespace

void MeasureDirectory(const Shape& shape) { LargeLog(shape).Measure(); }

}  // namespace harbor::bench
