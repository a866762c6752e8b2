#include "storage/stream/holder_read.h"

#include <algorithm>

#include "storage/blocks/checked_reads.h"

namespace harbor {
namespace {

template <class Request>
Task<Bytes> AskHolder(Cluster& cluster, NodeId node, Request request, size_t expected) {
  const size_t total = TotalSize(request.ranges);
  const Priority priority = request.priority;
  // A node that is marked down is still asked, since the view may be stale, but only briefly.
  const Member* member = cluster.view().Find(node);
  const Duration patience = !member || !member->up ? 1s : priority <= Priority::kRead ? 5s : 30s;
  const CallOptions options{priority, patience + static_cast<int64_t>(total / kMiB) * 500ms};
  auto bytes = co_await Try(cluster.Call(node, request, options));

  if (bytes.Is(Fault::kNotFound) || bytes.Is(Fault::kIo)) {
    Fail(Fault::kCorrupt, "{}: {}", cluster.NameOf(node), bytes.error().what());
  }
  if (bytes.Is(Fault::kUnreachable) || bytes.Is(Fault::kTimeout)) cluster.NoteFailure(node);
  if (bytes->size() != expected) {
    Fail(Fault::kCorrupt, "{}: a copy is too short", cluster.NameOf(node));
  }
  co_return std::move(*bytes);
}

}  // namespace

std::vector<size_t> ByPreference(const Cluster& cluster, const Extent& extent) {
  std::vector<std::tuple<bool, bool, bool, size_t>> ranked;
  for (size_t index = 0; index < extent.holders.size(); ++index) {
    const NodeId node = extent.holders[index].node;
    const bool local_copy = extent.code.k == 1 && node == cluster.self();
    ranked.emplace_back(!cluster.Healthy(node), cluster.Slow(node), !local_copy, index);
  }
  std::ranges::sort(ranked);
  std::vector<size_t> order;
  order.reserve(ranked.size());
  for (const auto& [unhealthy, slow, remote, index] : ranked) {
    order.push_back(index);
  }
  return order;
}

Duration HedgeDelay(Priority priority, size_t bytes) {
  // Going around a holder costs k reads, which must not turn a busy moment into an overload.
  const Duration base = priority <= Priority::kRead ? 100ms : 2s;
  return base + static_cast<int64_t>(bytes / (16 * kKiB)) * 1ms;
}

size_t TotalSize(std::span<const ByteRange> ranges) {
  size_t total = 0;
  for (const ByteRange& range : ranges) {
    total += range.size;
  }
  return total;
}

Task<Bytes> ReadFromHolder(Cluster& cluster, Holder holder, std::vector<ByteRange> ranges,
                           Priority priority, std::optional<CellSum> sum) {
  const size_t expected = sum ? ranges.at(0).size : TotalSize(ranges);
  return AskHolder(cluster, holder.node,
                   ReadRanges{holder.copy, std::move(ranges), priority, std::move(sum)}, expected);
}

Task<Bytes> ReadCheckedFromHolder(Cluster& cluster, const Extent& extent, size_t block,
                                  std::vector<ByteRange> ranges, Priority priority) {
  const Holder holder = extent.holders[block];
  const TableLayout layout(extent.id, extent.code, extent.layout, extent.payload_bytes);
  const ReadCheckedRanges request{.copy = holder.copy,
                                  .ranges = ranges,
                                  .priority = priority,
                                  .cell_bytes = layout.FormatOf(block).cell_bytes,
                                  .copy_bytes = layout.copy_bytes(),
                                  .copy_checksum = extent.checksums.at(block)};
  auto bytes = co_await Try(AskHolder(cluster, holder.node, request, TotalSize(ranges)));
  // A holder that still runs 0.4.1 cannot check.
  if (bytes.Is(Fault::kUnavailable) &&
      std::string_view(bytes.error().what()).find("does not serve") != std::string_view::npos) {
    co_return co_await ReadFromHolder(cluster, holder, std::move(ranges), priority);
  }
  co_return std::move(*bytes);
}

CopySource SourceAt(Cluster& cluster, const Holder& holder, Priority priority) {
  return [&cluster, holder, priority](uint64_t offset, size_t size) {
    return ReadFromHolder(cluster, holder, {{offset, size}}, priority);
  };
}

CopySource SourceAt(Intake& intake, const Holder& holder) {
  return [&intake, holder](uint64_t offset, size_t size) {
    return intake.Read(holder, {{offset, size}});
  };
}

void FailUnreadable(const Extent& extent, std::string_view last_problem) {
  Fail(Fault::kUnavailable,
       "extent {}-{} of log {} has more than {} blocks lost or out of reach ({})",
       Raw(extent.id.epoch), extent.id.serial, Raw(extent.id.log), extent.code.m, last_problem);
}

}  // namespace harbor
