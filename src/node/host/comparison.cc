#include "node/host/comparison.h"

#include <isa-l/crc64.h>

#include <algorithm>

#include "core/base/checksum.h"
#include "log/state/overlay.h"
#include "log/state/rows.h"

namespace harbor {
namespace {

constexpr size_t kRangeBytes = 256 * kKiB;
constexpr size_t kRangesPerCall = 64;
constexpr size_t kMaxListedBytes = 4 * kMiB;
constexpr size_t kMaxRolledBytes = 128 * kMiB;
constexpr size_t kMaxPins = 4;
// A pin holds memory and table files.
constexpr Duration kPinLife = 30s;

uint64_t Crc64(uint64_t so_far, BytesView bytes) {
  return crc64_ecma_refl(so_far, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
}

// The row's hash, unless it is one in which two right copies may differ.
std::optional<uint64_t> HashOf(BytesView key, BytesView value, const Filter& filter, WallMs now) {
  if (IsDroppable(key, value, now) || !filter.Keeps(ParseRow(key, value).key)) return std::nullopt;
  return Crc64(Crc64(key.size(), key), value);
}

std::vector<RangeHash> HashRangesOf(const Snapshot& snapshot, const HashRanges& request) {
  const bool choosing = request.ends.empty();
  const WallMs now = snapshot.applied().time_ms;
  std::vector<RangeHash> ranges(choosing ? 1 : request.ends.size());
  for (size_t i = 0; i < request.ends.size(); ++i) {
    ranges[i].end = request.ends[i];
  }
  size_t current = 0;
  size_t bytes = 0;
  const Bytes end = ranges.back().end;
  snapshot.Scan(request.from, end, [&](BytesView key, BytesView value) {
    if (choosing && bytes >= kRangeBytes) {
      ranges.back().end = key;
      if (ranges.size() == kRangesPerCall) return false;
      ranges.emplace_back();
      bytes = 0;
    }
    while (current + 1 < ranges.size() && key >= ranges[current].end) {
      ++current;
    }
    bytes += key.size() + value.size();
    if (const auto hash = HashOf(key, value, request.filter, now)) {
      // Mixed, since plain sums of CRCs let related differences cancel.
      ranges[current].hash += Mix(*hash);
      ++ranges[current].rows;
    }
    return true;
  });
  return ranges;
}

std::vector<RowHash> HashRowsOf(const Snapshot& snapshot, const HashRows& request) {
  std::vector<RowHash> rows;
  size_t bytes = 0;
  snapshot.Scan(request.from, request.end, [&](BytesView key, BytesView value) {
    if (const auto hash = HashOf(key, value, request.filter, snapshot.applied().time_ms)) {
      rows.push_back({Bytes(ParseRow(key, value).key), *hash});
      bytes += key.size() + sizeof(*hash);
    }
    return bytes < kMaxListedBytes;
  });
  return rows;
}

}  // namespace

Comparisons::Comparisons(OpenLog& open_log) : open_log_(open_log) {}

Task<> Comparisons::DropIdlePins() {
  while (!pins_.empty()) {
    co_await Sleep(kPinLife / 4);
    std::erase_if(pins_, [](const auto& pin) { return Now() - pin.second.used_at > kPinLife; });
  }
}

std::shared_ptr<const Snapshot> Comparisons::Use(uint64_t pin) {
  const auto found = pins_.find(pin);
  if (found == pins_.end()) Fail(Fault::kNotFound, "the log changed hands during the comparison");
  found->second.used_at = Now();
  return found->second.snapshot;
}

Task<std::shared_ptr<const Snapshot>> Comparisons::RollForward(
    std::shared_ptr<const Snapshot> snapshot, Position position) {
  std::vector<RunPtr> runs;
  size_t bytes = 0;
  for (Position next = snapshot->applied().position + 1; next <= position;) {
    for (RunPtr& run : co_await open_log_.entries.Read(next, kMiB, Priority::kRead)) {
      bytes += run->entries.size();
      next = run->last + 1;
      runs.push_back(std::move(run));
    }
    if (bytes > kMaxRolledBytes) Fail(Fault::kNotFound, "the two states were taken too far apart");
  }
  co_return co_await BlockingOnTables([snapshot = std::move(snapshot), runs = std::move(runs),
                                       position] { return Overlay(snapshot, runs, position); });
}

Task<PinnedState> Comparisons::Answer(PinState request) {
  const auto check_whole = [this](Position position) {
    if (!IsWhole(open_log_.state(), position)) {
      Fail(Fault::kRefused, "the log is still being seeded");
    }
  };
  check_whole(open_log_.entries.last());
  co_await open_log_.landed.CatchUp();
  const Instant give_up = Now() + 2s;
  while (open_log_.entries.last() < request.position) {
    if (!co_await open_log_.entries.grew().Wait(give_up)) {
      Fail(Fault::kUnavailable, "the log has not reached position {}", request.position);
    }
  }
  auto snapshot = request.pin != 0
                      ? co_await RollForward(Use(request.pin), request.position)
                      : co_await open_log_.applier.SnapshotFrom(open_log_.entries.last());
  const uint64_t pin = request.pin != 0 ? request.pin : Random() | 1;
  const Position position = snapshot->applied().position;
  // An empty log is whole, and a seed may have begun during the waits.
  check_whole(position);
  // Reads are not shown such entries, which may yet be lost.
  open_log_.context.unsure.RequireNone();
  const bool first = pins_.empty();
  pins_[pin] = {std::move(snapshot), Now()};
  if (pins_.size() > kMaxPins) {
    const auto age = [](const auto& one) { return one.second.used_at; };
    pins_.erase(std::ranges::min_element(pins_, {}, age));
  }
  if (first) scope_.Spawn(DropIdlePins());
  const DirectoryState& state = open_log_.state();
  co_return PinnedState{pin, position, state.history.IdAt(position), state.origin.filter};
}

Task<std::vector<RangeHash>> Comparisons::Answer(HashRanges request) {
  auto snapshot = Use(request.pin);
  co_return co_await BlockingOnTables(
      [snapshot, request] { return HashRangesOf(*snapshot, request); });
}

Task<std::vector<RowHash>> Comparisons::Answer(HashRows request) {
  auto snapshot = Use(request.pin);
  co_return co_await BlockingOnTables(
      [snapshot, request] { return HashRowsOf(*snapshot, request); });
}

}  // namespace harbor
