#include "log/owner/past_entries.h"

#include "log/format/past_states.h"

namespace harbor {
namespace {

constexpr size_t kBytesAtOnce = 2 * kMiB;

[[noreturn]] void FailAsGone(const OpenLog& open_log, Position position) {
  Fail(Fault::kNotFound, "the history of log {} no longer has position {}", Raw(open_log.id()),
       position);
}

}  // namespace

void RequirePoint(const OpenLog& open_log, LogPoint point) {
  if (point.position > open_log.entries.last() ||
      !open_log.state().history.Has(point.position, point.term)) {
    FailAsGone(open_log, point.position);
  }
  const UnsureKeys& unsure = open_log.context.unsure;
  if (unsure.SureThrough(point.position) < point.position) unsure.RequireNone();
}

Task<Pin> MakePin(OpenLog& open_log, Pinning pinning) {
  const auto& pins = open_log.state().past.pins;
  co_await open_log.ConfirmLast();
  if (!pins.contains(pinning.name)) {
    RequirePoint(open_log, pinning.at);
    co_await open_log.directory->Commit({.pin = pinning}).Get();
  }
  if (!pins.contains(pinning.name)) FailAsGone(open_log, pinning.at.position);
  co_return pins.at(pinning.name);
}

Task<> ReleasePin(OpenLog& open_log, Unpinning unpinning) {
  co_await open_log.directory->Commit({.unpin = std::move(unpinning)}).Get();
}

Task<> KeptEntries::FetchTrimmed() {
  const DirectoryState& state = open_log_.state();
  LogContext& context = open_log_.context;
  const Segment* segment = FindPastSegment(state, next_);
  if (segment == nullptr) FailAsGone(open_log_, next_);
  const Extent extent = state.extents.at(segment->extent);
  std::deque<Chunk> chunks;
  for (uint64_t offset = 0; offset < extent.length;) {
    auto stripes =
        co_await Try(ReadStripes(context.cluster, extent, offset, context.options.extent_bytes,
                                 Priority::kCompaction, context.ReportDamage()));
    if (FindPastSegment(state, next_) == nullptr) FailAsGone(open_log_, next_);
    for (const Stripe& stripe : *stripes) {
      for (Chunk& chunk : UnpackStripe<LogStripe>(context.cluster.stripe_keys(), stripe).chunks) {
        if (chunk.last >= next_ && chunk.first <= through_.position)
          chunks.push_back(std::move(chunk));
      }
    }
    offset = stripes->back().next_offset;
  }
  fetched_ = std::move(chunks);
}

Task<std::vector<RunPtr>> KeptEntries::Next() {
  RequirePoint(open_log_, through_);
  std::vector<RunPtr> runs;
  if (next_ > through_.position) co_return runs;
  if (next_ >= open_log_.entries.first()) {
    auto read = co_await Try(open_log_.entries.Read(next_, kBytesAtOnce, Priority::kCompaction));
    if (read.ok() || next_ >= open_log_.entries.first()) runs = std::move(*read);
  }
  if (runs.empty()) {
    if (fetched_.empty()) co_await FetchTrimmed();
    std::vector<Chunk> chunks;
    for (size_t bytes = 0; bytes < kBytesAtOnce && !fetched_.empty(); fetched_.pop_front()) {
      bytes += EntryBytesOf(fetched_.front());
      chunks.push_back(std::move(fetched_.front()));
    }
    runs = co_await RunsOf(std::move(chunks));
  }
  std::erase_if(runs, [this](const RunPtr& run) { return run->first > through_.position; });
  HARBOR_CHECK(!runs.empty());
  for (RunPtr& run : runs) {
    HARBOR_CHECK(run->first <= next_);
    run = Slice(run, next_, through_.position);
    next_ = run->last + 1;
  }
  co_return runs;
}

}  // namespace harbor
