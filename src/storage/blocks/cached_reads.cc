#include "storage/blocks/cached_reads.h"

#include "storage/blocks/copy_files.h"
#include "storage/blocks/copy_reads.h"

namespace harbor {
namespace {

constexpr size_t kMaxReadBytes = 128 * kKiB;
constexpr size_t kMaxGroup = 64;
constexpr size_t kMaxWaiting = 1024;
// A miss may start a read of the disk that has had no turn, and more misses are likely.
constexpr Duration kPauseAfterMiss = 10ms;

std::optional<Bytes> ReadIfCached(Disk& disk, const ReadRanges& request) {
  try {
    const auto file = disk.OpenToRead(PathOf(request.copy));
    Bytes joined(LikelyBytes(request.ranges), '\0');
    std::span<char> rest(joined);
    for (const ByteRange& range : request.ranges) {
      if (range.size > rest.size()) return std::nullopt;
      if (!file->ReadCached(rest.first(range.size), range.offset)) return std::nullopt;
      rest = rest.subspan(range.size);
    }
    if (request.sum) return SumOf(joined, request.ranges, *request.sum);
    return joined;
  } catch (const Error&) {
    return std::nullopt;
  }
}

// Stops at the first miss.
std::vector<Bytes> ReadWhileCached(Disk& disk, std::span<const ReadRanges> requests) {
  std::vector<Bytes> replies;
  for (const ReadRanges& request : requests) {
    std::optional<Bytes> reply = ReadIfCached(disk, request);
    if (!reply) break;
    replies.push_back(std::move(*reply));
  }
  return replies;
}

}  // namespace

bool CachedReads::Takes(size_t bytes) const {
  return bytes <= kMaxReadBytes && waiting_.size() < kMaxWaiting && Now() >= paused_until_;
}

Task<std::optional<Bytes>> CachedReads::Read(ReadRanges request) {
  const Future<std::optional<Bytes>> reply;
  waiting_.push_back({std::move(request), reply});
  if (!reading_) scope_.Spawn(ReadGroups());
  return reply.Get();
}

Task<> CachedReads::ReadGroups() {
  reading_ = true;
  // Reads that arrived together with the first share its thread.
  co_await NextTurn();
  while (!waiting_.empty()) {
    std::vector<ReadRanges> group;
    for (size_t i = 0; i < std::min(waiting_.size(), kMaxGroup); ++i) {
      group.push_back(std::move(waiting_[i].request));
    }
    const size_t count = group.size();
    std::vector<Bytes> replies = co_await Blocking(
        [disk = disk_, group = std::move(group)] { return ReadWhileCached(*disk, group); });
    for (Bytes& reply : replies) {
      waiting_.front().reply.Set(std::optional(std::move(reply)));
      waiting_.pop_front();
    }
    if (replies.size() == count) continue;
    paused_until_ = Now() + kPauseAfterMiss;
    for (const Waiting& waiting : std::exchange(waiting_, {})) {
      waiting.reply.Set(std::optional<Bytes>());
    }
  }
  reading_ = false;
}

}  // namespace harbor
