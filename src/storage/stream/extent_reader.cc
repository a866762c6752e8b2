#include "storage/stream/extent_reader.h"

#include <algorithm>

#include "core/erasure/overlap.h"
#include "storage/stream/holder_read.h"

namespace harbor {
namespace {

constexpr size_t kMinWindow = 4 * kKiB;
constexpr size_t kMaxWindow = 8 * kMiB;

// Stripe `number` of the runs. After a mismatch, tries again without each block in turn.
Result<Stripe> DecodeFromRuns(const Extent& extent, const std::vector<BlockRun>& runs,
                              size_t number, uint64_t offset) {
  std::vector<Block> all;
  for (const BlockRun& run : runs) {
    if (number < run.blocks.size()) all.push_back(run.blocks[number]);
  }
  if (all.size() < extent.code.k) return Error(Fault::kUnavailable, "too few blocks");
  for (size_t attempt = 0;; ++attempt) {
    std::vector<Block> blocks = all;
    if (attempt > 0) blocks.erase(blocks.begin() + static_cast<ptrdiff_t>(attempt - 1));
    try {
      return StripeFrom(extent.code, {extent.id, offset}, blocks);
    } catch (const Error& error) {
      if (attempt == all.size()) return error;
    }
  }
}

// Stops at the first stripe that these runs do not give. The caller's next read starts there.
std::vector<Stripe> DecodeRuns(const Extent& extent, const std::vector<BlockRun>& runs,
                               uint64_t offset, size_t payload_limit) {
  std::vector<Stripe> stripes;
  size_t payload_bytes = 0;
  do {
    Result<Stripe> stripe = DecodeFromRuns(extent, runs, stripes.size(), offset);
    if (!stripe.ok()) break;
    offset = stripe->next_offset;
    payload_bytes += stripe->payload.size();
    stripes.push_back(std::move(*stripe));
  } while (payload_bytes < payload_limit);
  return stripes;
}

}  // namespace

Stripe StripeFrom(Code code, const StripeId& id, std::span<const Block> blocks) {
  Bytes payload = DecodeStripe(code, id, blocks);
  return {id.offset, id.offset + blocks[0].stored.size(), std::move(payload), OverlapOf(blocks[0])};
}

std::vector<Bytes> BlocksOf(const Extent& extent, const Stripe& stripe, size_t extras) {
  return EncodeOverlapping(extent.code, {extent.id, stripe.offset}, stripe.payload, extras,
                           stripe.overlap);
}

std::span<const Stripe> LastUnderWay(std::span<const Stripe> stripes) {
  HARBOR_CHECK(!stripes.empty() && stripes.back().overlap < stripes.size());
  return stripes.last(stripes.back().overlap + 1);
}

Task<BlockRun> ReadBlockRun(CopySource source, const Extent& extent, size_t index, uint64_t offset,
                            size_t window) {
  const uint64_t left = extent.length - offset;
  BlockRun run{std::make_unique<Bytes>(co_await source(offset, std::min<uint64_t>(window, left)))};
  Bytes& bytes = *run.bytes;
  const size_t first = ClaimedBlockSize(bytes, {extent.id, offset}).value_or(0);
  if (first > bytes.size() && first <= left) {
    bytes += co_await source(offset + bytes.size(), first - bytes.size());
  }

  while (auto block = ParseBlock(BytesView(bytes).substr(run.size), {extent.id, offset + run.size},
                                 extent.BlockAt(index))) {
    run.size += block->stored.size();
    run.blocks.push_back(*block);
  }
  if (run.blocks.empty()) Fail(Fault::kCorrupt, "block {} at offset {} is damaged", index, offset);
  co_return run;
}

Task<std::vector<Stripe>> ReadStripes(Cluster& cluster, Extent extent, uint64_t offset,
                                      size_t payload_limit, Priority priority, DamageReport report,
                                      Intake* intake) {
  if (offset >= extent.length) {
    Fail(Fault::kInvalid, "offset {} is not in an extent of {} bytes", offset, extent.length);
  }
  const size_t window = std::clamp(payload_limit / extent.code.k, kMinWindow, kMaxWindow);
  const Duration delay = HedgeDelay(priority, std::min<uint64_t>(window, extent.length - offset));
  const std::vector<size_t> order = ByPreference(cluster, extent);
  std::vector<BlockRun> runs;
  std::string problem = "its blocks do not decode";
  Gather<BlockRun> reads;
  size_t asked = 0;
  size_t wanted = extent.code.k;  // Grows with each holder that fails or is slow.
  Instant hedge_at = kNever;

  while (true) {
    for (; asked < std::min(wanted, order.size()); ++asked) {
      const size_t index = order[asked];
      const CopySource source = intake ? SourceAt(*intake, extent.holders[index])
                                       : SourceAt(cluster, extent.holders[index], priority);
      reads.Add(index, ReadBlockRun(source, extent, index, offset, window));
      hedge_at = asked + 1 < order.size() ? Now() + delay : kNever;
    }
    if (reads.pending() == 0) FailUnreadable(extent, problem);

    auto answer = co_await reads.Next(hedge_at);
    if (!answer && intake && intake->window().has_line()) {
      hedge_at = Now() + delay;  // The holders may not have been asked yet.
    } else if (!answer) {
      wanted += reads.pending();
    } else if (!answer->result.ok()) {
      if (answer->result.Is(Fault::kCorrupt) && report) {
        report(extent.id, extent.holders[answer->tag]);
      }
      problem = answer->result.error().what();
      ++wanted;
    } else {
      runs.push_back(std::move(*answer->result));
      if (runs.size() < extent.code.k) continue;
      std::vector<Stripe> stripes = DecodeRuns(extent, runs, offset, payload_limit);
      if (!stripes.empty()) co_return stripes;
      ++wanted;
    }
  }
}

}  // namespace harbor
