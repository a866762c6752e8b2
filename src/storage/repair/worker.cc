#include "storage/repair/worker.h"

#include <bit>

#include "storage/stream/holder_read.h"
#include "storage/stream/table_extent.h"

namespace harbor {
namespace {

// Each holds up to a whole extent in memory, and adds to the rate of reads.
constexpr size_t kMaxRunningIfIdle = 3;
constexpr size_t kMaxRunningIfBusy = 2;
constexpr size_t kWindowBytes = 1 * kMiB;  // Of one copy.
constexpr CallOptions kStoreOptions{Priority::kRepair, 60s};

// The writer's encoding is repeatable, so these are the very blocks that it stored.
std::vector<Bytes> EncodeAgain(const RebuildCopies& request, std::span<const Stripe> stripes) {
  const Extent& extent = request.extent;
  const size_t extras = std::popcount(extent.left_out) + extent.extras();
  std::vector<Bytes> pieces(request.copies.size());
  for (const Stripe& stripe : stripes) {
    const std::vector<Bytes> blocks = BlocksOf(extent, stripe, extras);
    for (size_t i = 0; i < pieces.size(); ++i) {
      pieces[i] += blocks.at(extent.BlockAt(request.copies[i].index));
    }
  }
  return pieces;
}

// Copies are computed in order of index, so any other list would put blocks in the wrong places.
void CheckIndices(const RebuildCopies& request) {
  const std::vector<NewCopy>& copies = request.copies;
  if (copies.empty() || copies.back().index >= request.extent.holders.size() ||
      std::ranges::adjacent_find(copies, std::greater_equal(), &NewCopy::index) != copies.end()) {
    Fail(Fault::kInvalid, "a rebuild must name blocks of its extent, each once and in order");
  }
}

}  // namespace

RepairWorker::RepairWorker(Cluster& cluster, RpcServer& server, BlockStore& store,
                           const LoadGauge& gauge, VerdictHook on_verdict)
    : cluster_(cluster),
      store_(store),
      gauge_(gauge),
      on_verdict_(std::move(on_verdict)),
      intake_(cluster, [&gauge] { return gauge.busy(); }),
      outflow_([&gauge] { return gauge.busy(); }) {
  server.Handle<RebuildCopies>([this](auto request) { return Rebuild(std::move(request)); });
  server.Handle<CheckCopy>([this](auto request) { return Check(std::move(request)); });
}

Task<RebuildReply> RepairWorker::Rebuild(RebuildCopies request) {
  CheckIndices(request);
  const Credit::Loan accepted = accepted_.TryTake();
  if (!accepted) Fail(Fault::kUnavailable, "too many rebuilds are waiting");
  running_.SetLimit(gauge_.busy() ? kMaxRunningIfBusy : kMaxRunningIfIdle);
  const Credit::Loan running = co_await running_.Take();
  const ByteWindow::Allowance allowance(intake_.window(), request.bytes_per_second);

  RebuildReply reply;
  const DamageReport report = [&reply](const CopyId& /*extent*/, const Holder& holder) {
    if (std::ranges::count(reply.damaged, holder) == 0) reply.damaged.push_back(holder);
  };
  const bool table = request.extent.layout != Layout::kBlocks;
  const Result<> built =
      co_await Try(table ? RebuildTable(request, report) : RebuildBlocks(request, report));
  if (built.ok()) {
    bytes_rebuilt_ += request.copies.size() * request.extent.length;
  } else {
    reply.problem = fmt::format("{}: {}", cluster_.NameOf(cluster_.self()), built.error().what());
  }
  reply.load = gauge_.Read();
  co_return reply;
}

Task<> RepairWorker::RebuildTable(const RebuildCopies& request, DamageReport report) {
  auto copies = co_await RebuildTableCopies(cluster_, intake_, request.extent, request.Wanted(),
                                            request.lost, report);
  co_await StoreAll(request, 0, std::move(copies));
}

Task<> RepairWorker::RebuildBlocks(const RebuildCopies& request, DamageReport report) {
  if (request.extent.length == 0) {
    co_await StoreAll(request, 0, std::vector<Bytes>(request.copies.size()));
  }
  for (uint64_t offset = 0; offset < request.extent.length;) {
    std::vector<Bytes> pieces = co_await NextBlocks(request, offset, report);
    const size_t size = pieces[0].size();
    HARBOR_CHECK(size > 0 && size <= request.extent.length - offset);
    co_await StoreAll(request, offset, std::move(pieces));
    offset += size;
  }
}

Task<std::vector<Bytes>> RepairWorker::NextBlocks(const RebuildCopies& request, uint64_t offset,
                                                  DamageReport report) {
  const Extent& extent = request.extent;
  const size_t index = request.copies[0].index;
  if (request.copies.size() == 1 && !BlockSet(request.lost)[index]) {
    const CopySource source = SourceAt(intake_, extent.holders[index]);
    auto run = co_await Try(ReadBlockRun(source, extent, index, offset, kWindowBytes));
    if (run.ok()) co_return std::vector<Bytes>(1, run->bytes->substr(0, run->size));
  }
  auto stripes = co_await ReadStripes(cluster_, extent, offset, extent.code.k * kWindowBytes,
                                      Priority::kRepair, report, &intake_);
  auto encode = [request, stripes = std::move(stripes)] { return EncodeAgain(request, stripes); };
  co_return co_await Blocking(std::move(encode));
}

Task<> RepairWorker::StoreAll(const RebuildCopies& request, uint64_t offset,
                              std::vector<Bytes> pieces) {
  HARBOR_CHECK(pieces.size() == request.copies.size());
  const size_t size = pieces[0].size();
  Gather<> stores;
  for (size_t i = 0; i < pieces.size(); ++i) {
    HARBOR_CHECK(pieces[i].size() == size);
    stores.Add(i, Store(request.copies[i].holder, offset, std::move(pieces[i])));
  }
  while (auto stored = co_await stores.Next()) {
    *stored->result;
  }
}

Task<> RepairWorker::Store(Holder holder, uint64_t offset, Bytes bytes) {
  const bool local = holder.node == cluster_.self();
  const size_t most = local ? kMaxBulkAppendBytes : ByteWindow::kPieceBytes;
  const size_t size = bytes.size();
  size_t at = 0;
  do {
    AppendBlocks append{holder.copy, holder.incarnation, offset + at, Priority::kRepair};
    append.bytes = size <= most ? std::exchange(bytes, {}) : bytes.substr(at, most);
    at += append.bytes.size();
    if (local) {
      co_await store_.Append(std::move(append));
    } else {
      const ByteWindow::Permit permit = co_await outflow_.Admit(append.bytes.size());
      co_await cluster_.Call(holder.node, append, kStoreOptions);
    }
  } while (at < size);
}

Task<bool> RepairWorker::Check(CheckCopy request) {
  const Extent& extent = request.extent;
  Result<> checked =
      co_await Try(extent.layout == Layout::kBlocks ? CheckBlocks(extent, request.index)
                                                    : CheckTable(extent, request.index));
  const bool is_intact =
      !checked.Is(Fault::kCorrupt) && !checked.Is(Fault::kNotFound) && !checked.Is(Fault::kIo);
  if (is_intact) *checked;
  // A copy that is missing needs no mark, since every heir lists them.
  if (on_verdict_ && !checked.Is(Fault::kNotFound)) co_await on_verdict_(extent.id, is_intact);
  co_return is_intact;
}

Task<> RepairWorker::CheckTable(const Extent& extent, size_t index) {
  const TableLayout layout(extent.id, extent.code, extent.layout, extent.payload_bytes);
  const size_t window = kWindowBytes / layout.cell_bytes() * layout.cell_bytes();
  uint32_t checksum = 0;
  for (uint64_t offset = 0; offset < extent.length; offset += window) {
    const Bytes cells = co_await ReadLocal(extent.holders.at(index).copy, offset,
                                           std::min<uint64_t>(window, extent.length - offset));
    if (!layout.FormatOf(index).Intact(offset, cells)) Fail(Fault::kCorrupt, "a cell is damaged");
    checksum = layout.CopyChecksum(cells, checksum);
  }
  if (checksum != extent.checksums.at(index)) Fail(Fault::kCorrupt, "it is not the writer's copy");
}

Task<> RepairWorker::CheckBlocks(const Extent& extent, size_t index) {
  const CopySource source = [this, copy = extent.holders.at(index).copy](uint64_t at, size_t size) {
    return ReadLocal(copy, at, size);
  };
  for (uint64_t offset = 0; offset < extent.length;) {
    offset += (co_await ReadBlockRun(source, extent, index, offset, kWindowBytes)).size;
  }
}

Task<Bytes> RepairWorker::ReadLocal(CopyId copy, uint64_t offset, size_t size) {
  Bytes bytes = co_await store_.Read({copy, offset, size, Priority::kScrub});
  if (bytes.size() != size) Fail(Fault::kCorrupt, "a copy is too short");
  co_return bytes;
}

}  // namespace harbor
