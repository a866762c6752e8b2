#include "storage/stream/small_reads.h"

#include <algorithm>

#include "storage/stream/holder_read.h"
#include "storage/stream/table_extent.h"

namespace harbor {
namespace {

// A holder reads a message's ranges on one thread, and answers once it has all.
constexpr size_t kMaxRangesPerMessage = 32;
// A loop that wakes this late is busy. The replies may be waiting for it, and hedges would add to
// its work.
constexpr Duration kBusyLoop = 500us;
// Or the ordinary tail would leave no hedges for a holder that has stopped.
constexpr size_t kKeptForOverdue = 16;

class ReadGroup {
 public:
  ReadGroup(Cluster& cluster, std::vector<ExtentRange> ranges, HedgePolicy& hedges,
            DamageReport report)
      : cluster_(cluster), hedges_(hedges), report_(std::move(report)), left_(ranges.size()) {
    reads_.reserve(ranges.size());
    for (ExtentRange& range : ranges) {
      const Extent& extent = range.extent;
      const TableLayout layout(extent.id, extent.code, extent.layout, extent.payload_bytes);
      reads_.push_back({std::move(range), layout});
    }
  }

  Task<std::vector<Result<Bytes>>> Run() {
    const Instant early = Now() + hedges_.delay();
    // Hedges are then free of the budget, so where all holders are busy it must come later too.
    const Instant late = Now() + std::max(HedgeDelay(Priority::kRead, 0), 2 * hedges_.delay());
    const Instant overdue = early + (late - early) / 3;
    hedges_.NoteReads(reads_.size());
    AskHolders();
    for (const Instant deadline : {early, overdue, late, kNever}) {
      if (left_ > 0) co_await all_done_.Wait(deadline);
      if (deadline == early && Now() > early + kBusyLoop) continue;
      const size_t kept = deadline == early ? kKeptForOverdue : 0;
      for (Read& read : reads_) {
        if (read.result || read.by_itself) continue;
        if (deadline != late && !hedges_.Spend(read.range.extent.code.k, kept)) continue;
        scope_.Spawn(ReadByItself(read, BlockSet().set(read.block)));
      }
    }
    std::vector<Result<Bytes>> results;
    results.reserve(reads_.size());
    for (Read& read : reads_) {
      results.push_back(std::move(read.result.value()));
    }
    co_return results;
  }

 private:
  struct Read {
    ExtentRange range;
    TableLayout layout;
    size_t block = 0;  // The copy that is asked first, and the place of the cells in it.
    ByteRange cells;
    bool by_itself = false;
    std::optional<Result<Bytes>> result;
  };

  void AskHolders() {
    std::map<NodeId, std::vector<Read*>> by_holder;
    for (Read& read : reads_) {
      if (!ChooseCopy(read)) {
        scope_.Spawn(ReadByItself(read, {}));
        continue;
      }
      const NodeId node = read.range.extent.holders[read.block].node;
      std::vector<Read*>& reads = by_holder[node];
      reads.push_back(&read);
      if (reads.size() == kMaxRangesPerMessage) scope_.Spawn(Ask(node, std::exchange(reads, {})));
    }
    for (auto& [node, reads] : by_holder) {
      if (!reads.empty()) scope_.Spawn(Ask(node, std::move(reads)));
    }
  }

  // False unless one healthy holder has all of the range.
  bool ChooseCopy(Read& read) const {
    const auto& [extent, offset, size] = read.range;
    HARBOR_CHECK(size > 0 && offset + size <= extent.payload_bytes);
    const TableLayout& layout = read.layout;
    const uint64_t in_copy = offset % layout.copy_payload();
    if (size > kMaxSmallReadBytes || in_copy + size > layout.copy_payload()) return false;
    const size_t first = in_copy / layout.cell_payload();
    const size_t last = (in_copy + size - 1) / layout.cell_payload();
    read.cells = {first * layout.cell_bytes(), (last - first + 1) * layout.cell_bytes()};
    read.block = extent.code.k == 1 ? ByPreference(cluster_, extent).front()
                                    : offset / layout.copy_payload();
    return cluster_.Healthy(extent.holders[read.block].node);
  }

  Task<> Ask(NodeId node, std::vector<Read*> reads) {
    ReadCopies request;
    request.reads.reserve(reads.size());
    for (const Read* read : reads) {
      request.reads.push_back(
          {read->range.extent.holders[read->block].copy, read->cells, CutOf(*read)});
    }
    const Instant asked = Now();
    Result<std::vector<Bytes>> reply = co_await Try(cluster_.Call(node, request));
    const bool answered = reply.ok() && reply->size() == reads.size();
    if (answered) hedges_.NoteReply(Now() - asked);
    for (size_t i = 0; i < reads.size(); ++i) {
      Read& read = *reads[i];
      if (answered && (*reply)[i].size() == read.range.size) {
        Finish(read, std::move((*reply)[i]));
      } else if (!read.by_itself) {
        // It asks this holder again, and so learns what is wrong and reports it.
        scope_.Spawn(ReadByItself(read, {}));
      }
    }
  }

  static CellCut CutOf(const Read& read) {
    const auto& [extent, offset, size] = read.range;
    return {.format = read.layout.FormatOf(read.block),
            .data_block = static_cast<uint8_t>(offset / read.layout.copy_payload()),
            .payload = {offset % read.layout.cell_payload(), size}};
  }

  Task<> ReadByItself(Read& read, BlockSet late) {
    read.by_itself = true;
    const auto& [extent, offset, size] = read.range;
    Finish(read, co_await Try(ReadTableExtent(cluster_, extent, offset, size, Priority::kRead,
                                              report_, late)));
  }

  void Finish(Read& read, Result<Bytes> result) {
    if (read.result) return;
    read.result.emplace(std::move(result));
    if (--left_ == 0) all_done_.Notify();
  }

  Cluster& cluster_;
  HedgePolicy& hedges_;
  const DamageReport report_;
  std::vector<Read> reads_;
  size_t left_;
  Signal all_done_;
  Scope scope_;
};

}  // namespace

Task<std::vector<Result<Bytes>>> ReadSmallRanges(Cluster& cluster, std::vector<ExtentRange> ranges,
                                                 HedgePolicy& hedges, DamageReport report) {
  ReadGroup group(cluster, std::move(ranges), hedges, std::move(report));
  co_return co_await group.Run();
}

}  // namespace harbor
