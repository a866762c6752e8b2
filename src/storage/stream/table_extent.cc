#include "storage/stream/table_extent.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/members/placement/placement.h"
#include "storage/blocks/messages.h"
#include "storage/stream/cell_reader.h"
#include "storage/stream/extent_writer.h"
#include "storage/stream/first_release.h"
#include "storage/stream/paced_steps.h"

namespace harbor {
namespace {

constexpr Duration kSlowHolder = 2s;
constexpr Duration kFirstPause = 20ms;
constexpr Duration kLongestPause = 1s;
// Replaced tables take about three seconds to leave a full disk.
constexpr Duration kLeastWaitForRoom = 4s;

// Appends one string to each holder's copy.
Task<> AppendPaced(Cluster& cluster, Extent& extent, std::vector<Bytes> cells, Priority priority,
                   const WritePace& pace, PacedSteps& steps) {
  const size_t total = cells[0].size();
  for (size_t done = 0; done < total;) {
    if (Now() < steps.next()) co_await SleepUntil(steps.next());
    const size_t size = steps.Begin(pace ? pace() / extent.code.k : 0, total - done);
    std::vector<Bytes> pieces;
    for (Bytes& copy : cells) {
      pieces.push_back(size == total ? std::move(copy) : copy.substr(done, size));
    }
    co_await AppendToHolders(cluster, extent, extent.length, std::move(pieces), priority,
                             kSlowHolder);
    steps.End();
    extent.length += size;
    done += size;
  }
}

// Encodes as it goes, since three whole copies would take three times the payload's memory.
Task<> Store(Cluster& cluster, Extent& extent, std::shared_ptr<const Bytes> payload,
             Priority priority, const WritePace& pace) {
  const TableLayout layout(extent.id, extent.code, extent.layout, payload->size());
  std::vector<uint32_t> checksums(extent.holders.size());
  PacedSteps steps;
  while (extent.length < layout.copy_bytes()) {
    std::vector<Bytes> cells = co_await Blocking([layout, payload, offset = extent.length] {
      return layout.Encode(*payload, offset, kMaxBulkAppendBytes);
    });
    for (size_t block = 0; block < cells.size(); ++block) {
      checksums[block] = layout.CopyChecksum(cells[block], checksums[block]);
    }
    co_await AppendPaced(cluster, extent, std::move(cells), priority, pace, steps);
  }
  extent.payload_bytes = payload->size();
  extent.stripes = layout.rows() * layout.coder().parts();
  extent.checksums = std::move(checksums);
}

Task<DraftExtent> WriteOnce(Cluster& cluster, CopyIds& ids, std::shared_ptr<const Bytes> payload,
                            Priority priority, Layout layout, const WritePace& pace) {
  const std::vector<NodeId> nodes = PlaceInGroup(cluster, Random());
  const auto exhausted = [&](NodeId node) {
    return cluster.view().Find(node)->fullness >= Fullness::kExhausted;
  };
  if (priority > Priority::kFlush && std::ranges::any_of(nodes, exhausted)) {
    Fail(Fault::kNoSpace, "the disks are full, and their reserve is exhausted");
  }
  DraftExtent fresh = NewExtent(cluster, ids, StreamKind::kTable, nodes);
  fresh.extent.layout = std::min(layout, BestLayout(fresh.extent.code));
  Result<> stored = co_await Try(Store(cluster, fresh.extent, std::move(payload), priority, pace));
  if (stored.ok()) co_return fresh;

  // No directory has heard of these copies. The sweep finds any that this misses.
  for (const NodeId node : nodes) {
    (void)cluster.Call(node, DeleteCopies{ids.epoch(), {fresh.extent.id}}, {priority});
  }
  throw Error(stored.error());
}

// The cells from `first` to before `end`, in runs that each lie in one copy.
std::vector<Cells> RunsOf(const TableLayout& layout, size_t first, size_t end) {
  const size_t parts = layout.coder().parts();
  std::vector<Cells> runs;
  while (first < end) {
    const size_t nth_part = first / layout.rows();
    const Part part{static_cast<uint8_t>(nth_part / parts), static_cast<uint8_t>(nth_part % parts)};
    const size_t row = first % layout.rows();
    const size_t rows = std::min(layout.rows() - row, end - first);
    if (part.number > 0 && rows == layout.rows() && !runs.empty() && runs.back().rows == rows) {
      runs.back().parts.push_back(part);
    } else {
      runs.push_back({{part}, row, rows});
    }
    first += rows;
  }
  return runs;
}

Task<Bytes> ReadPayload(Cluster& cluster, Extent extent, uint64_t offset, size_t size,
                        Priority priority, DamageReport report, BlockSet late, bool check_copies) {
  if (offset > extent.payload_bytes || size > extent.payload_bytes - offset) {
    Fail(Fault::kInvalid, "{} bytes at {} are not in a table extent of {}", size, offset,
         extent.payload_bytes);
  }
  if (size == 0) co_return Bytes();
  CellReader reader(cluster, std::move(extent), priority, late, std::move(report));
  if (check_copies) reader.CheckCopies();
  const TableLayout& layout = reader.layout();
  reader.ExpectInAll(size);
  const size_t per_cell = layout.cell_payload();
  const std::vector<Cells> runs =
      RunsOf(layout, offset / per_cell, (offset + size + per_cell - 1) / per_cell);

  std::vector<Bytes> stored(runs.size());
  Gather<std::vector<Bytes>> reads;
  for (size_t i = 0; i < runs.size(); ++i) {
    reads.Add(i, reader.Read(runs[i]));
  }
  while (auto answer = co_await reads.Next()) {
    stored[answer->tag] = std::move(answer->result->at(0));
  }

  Bytes payload;
  for (const Bytes& cells : stored) {
    layout.AppendPayload(payload, cells, offset + payload.size(), size - payload.size());
  }
  co_return payload;
}

}  // namespace

Task<DraftExtent> WriteTableExtent(Cluster& cluster, CopyIds& ids, Bytes payload, Priority priority,
                                   Layout layout, WritePace pace) {
  HARBOR_CHECK(payload.size() <= kMaxTableExtentBytes);
  const auto shared = std::make_shared<const Bytes>(std::move(payload));
  // Half-done compactions can each wait for the space that the others hold. The times differ, so
  // that one gives way first.
  Instant give_way = kNever;
  for (Duration pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
    auto written = co_await Try(WriteOnce(cluster, ids, shared, priority, layout, pace));
    if (written.ok() || written.Is(Fault::kFenced)) co_return std::move(*written);
    if (pause == kFirstPause) {
      spdlog::info("log {} writes a table extent again: {}", Raw(ids.log()),
                   written.error().what());
    }
    if (priority == Priority::kCompaction && !HasRoom(cluster)) {
      if (give_way == kNever)
        give_way = Now() + kLeastWaitForRoom + 1ms * static_cast<int>(Random() % 5000);
      if (Now() >= give_way) Fail(Fault::kNoSpace, "a compaction does not fit on the disks");
    }
    co_await Sleep(pause);
  }
}

Task<Bytes> ReadTableExtent(Cluster& cluster, Extent extent, uint64_t offset, size_t size,
                            Priority priority, DamageReport report, BlockSet late) {
  return ReadPayload(cluster, std::move(extent), offset, size, priority, std::move(report), late,
                     /*check_copies=*/false);
}

Task<Bytes> ReadCheckedTableExtent(Cluster& cluster, Extent extent, uint64_t offset, size_t size,
                                   Priority priority, DamageReport report) {
  return ReadPayload(cluster, std::move(extent), offset, size, priority, std::move(report), {},
                     /*check_copies=*/true);
}

Task<std::vector<Bytes>> RebuildTableCopies(Cluster& cluster, Intake& intake, Extent extent,
                                            BlockSet wanted, BlockSet lost, DamageReport report) {
  CellReader reader(cluster, std::move(extent), Priority::kRepair, lost, std::move(report),
                    &intake);
  const TableLayout& layout = reader.layout();
  co_return co_await reader.Read({layout.coder().PartsOf(wanted), 0, layout.rows()});
}

}  // namespace harbor
