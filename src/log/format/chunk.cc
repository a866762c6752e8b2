#include "log/format/chunk.h"

#include <zstd.h>

#include "core/runtime/for_each.h"
#include "log/state/patched_strings.h"

namespace harbor {
namespace {

constexpr int kCompressionLevel = 1;
// Leaves room in a message for the rest of a commit.
constexpr size_t kMaxChunkBytes = kMaxEntryBytes + 8 * kMiB;

Chunk ChunkOf(const Run& run, bool compressed, Bytes bytes) {
  return {run.first, run.last, run.first_time_ms, run.last_time_ms, compressed, std::move(bytes)};
}

Bytes JoinEntries(std::span<const RunPtr> runs) {
  Bytes entries;
  for (const RunPtr& run : runs) {
    entries += run->entries;
  }
  return entries;
}

size_t DecompressedSize(BytesView frames) {
  size_t total = 0;
  do {
    const auto claimed = ZSTD_getFrameContentSize(frames.data(), frames.size());
    if (claimed > kMaxMessageBytes - total) {
      Fail(Fault::kCorrupt, "compressed data has no valid size");
    }
    const size_t length = ZSTD_findFrameCompressedSize(frames.data(), frames.size());
    if (ZSTD_isError(length)) Fail(Fault::kCorrupt, "compressed data is damaged");
    total += claimed;
    frames.remove_prefix(length);
  } while (!frames.empty());
  return total;
}

}  // namespace

Bytes Compress(BytesView bytes) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  Bytes out(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size = ZSTD_compressCCtx(context.get(), out.data(), out.size(), bytes.data(),
                                        bytes.size(), kCompressionLevel);
  HARBOR_CHECK(!ZSTD_isError(size));
  out.resize(size);
  return out;
}

Bytes Decompress(BytesView frames) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  Bytes out(DecompressedSize(frames), '\0');
  const size_t size =
      ZSTD_decompressDCtx(context.get(), out.data(), out.size(), frames.data(), frames.size());
  if (size != out.size()) Fail(Fault::kCorrupt, "compressed data is damaged");
  return out;
}

Chunk PlainChunk(const Run& run) { return ChunkOf(run, false, run.entries); }

Chunk CompressedChunk(const Run& run) {
  Bytes bytes = Compress(run.entries);
  if (bytes.size() >= run.entries.size()) return PlainChunk(run);
  return ChunkOf(run, true, std::move(bytes));
}

void CompressIfPlain(Chunk& chunk) {
  if (chunk.compressed) return;
  Bytes bytes = Compress(chunk.bytes);
  chunk.compressed = bytes.size() < chunk.bytes.size();
  if (chunk.compressed) chunk.bytes = std::move(bytes);
}

Chunk JoinedChunk(std::span<const RunPtr> runs, std::span<const Frames> frames) {
  Chunk chunk{runs.front()->first, runs.back()->last, runs.front()->first_time_ms,
              runs.back()->last_time_ms, true};
  size_t plain_bytes = 0;
  size_t unpacked = 0;  // The first run that the chunk does not hold yet.
  const auto compress_until = [&](size_t end) {
    const auto stretch = runs.subspan(unpacked, end - unpacked);
    if (stretch.size() == 1) chunk.bytes += Compress(stretch[0]->entries);
    if (stretch.size() > 1) chunk.bytes += Compress(JoinEntries(stretch));
  };
  for (size_t i = 0; i < runs.size(); ++i) {
    plain_bytes += runs[i]->entries.size();
    if (!frames[i]) continue;
    compress_until(i);
    chunk.bytes += *frames[i];
    unpacked = i + 1;
  }
  compress_until(runs.size());
  if (chunk.bytes.size() >= plain_bytes) {
    chunk.compressed = false;
    chunk.bytes = JoinEntries(runs);
  }
  return chunk;
}

bool IsLarge(const Chunk& chunk) {
  const Bytes& bytes = chunk.bytes;
  if (!chunk.compressed) return bytes.size() > kFullCommitBytes;
  return ZSTD_getFrameContentSize(bytes.data(), bytes.size()) > kFullCommitBytes;
}

size_t EntryBytesOf(const Chunk& chunk) {
  return chunk.compressed ? DecompressedSize(chunk.bytes) : chunk.bytes.size();
}

RunPtr RunOf(Chunk chunk) {
  Bytes entries = chunk.compressed ? Decompress(chunk.bytes) : std::move(chunk.bytes);
  PatchedStrings patched;
  ForEachEffect(entries, [&](const Effect& effect) { patched.Note(effect); });
  return std::make_shared<const Run>(Run{chunk.first, chunk.last, chunk.first_time_ms,
                                         chunk.last_time_ms, std::move(entries), patched.bytes()});
}

Task<std::vector<RunPtr>> RunsOf(std::vector<Chunk> chunks) {
  constexpr size_t kMostThreads = 4;
  size_t bytes = 0;
  for (const Chunk& chunk : chunks) {
    bytes += chunk.bytes.size();
  }
  const size_t parts = std::min({kMostThreads, 1 + bytes / kInlineBytes, chunks.size()});
  const auto unpack = [&](size_t part) {
    const auto start = [&](size_t of) {
      return std::make_move_iterator(chunks.begin() + chunks.size() * of / parts);
    };
    auto work = [some = std::vector<Chunk>(start(part), start(part + 1))]() mutable {
      std::vector<RunPtr> runs;
      for (Chunk& chunk : some) {
        runs.push_back(RunOf(std::move(chunk)));
      }
      return runs;
    };
    return BlockingIf(bytes > kInlineBytes, std::move(work));
  };
  std::vector<RunPtr> runs;
  for (auto& part : co_await ForEach<std::vector<RunPtr>>(parts, parts, unpack)) {
    std::ranges::move(*part, std::back_inserter(runs));
  }
  co_return runs;
}

RunPtr CheckedRunOf(const Chunk& chunk) {
  Run run = ParseRun(chunk.first, chunk.compressed ? Decompress(chunk.bytes) : chunk.bytes);
  if (run.last != chunk.last || run.first_time_ms != chunk.first_time_ms ||
      run.last_time_ms != chunk.last_time_ms) {
    Fail(Fault::kCorrupt, "a chunk does not hold the entries that it names");
  }
  if (run.entries.size() > kMaxChunkBytes) Fail(Fault::kCorrupt, "a chunk is too large");
  // A commit is sized by its entries, and zstd allows any amount of padding.
  if (chunk.bytes.size() > run.entries.size()) {
    Fail(Fault::kCorrupt, "a compressed chunk is larger than its entries");
  }
  return std::make_shared<const Run>(std::move(run));
}

std::vector<Unpacked> UnpackChunks(std::vector<Chunk> chunks) {
  std::vector<Unpacked> unpacked;
  unpacked.reserve(chunks.size());
  for (Chunk& chunk : chunks) {
    RunPtr run = RunOf(chunk);
    unpacked.push_back({std::move(chunk), std::move(run)});
  }
  return unpacked;
}

std::vector<Unpacked> JoinTiny(std::vector<Unpacked> parts) {
  // A run is applied whole, so patches, which cost more than their bytes, are left apart.
  const auto may_join = [](const Unpacked& part) {
    return IsTinyAndPlain(part.chunk) && part.run->patched_bytes == 0;
  };
  std::vector<Unpacked> joined;
  for (auto next = parts.begin(); next != parts.end();) {
    const bool is_tiny = IsTinyAndPlain(next->chunk);
    const bool joins = may_join(*next);
    auto& [chunk, run] = joined.emplace_back(std::move(*next++));
    for (; joins && next != parts.end() && may_join(*next); ++next) {
      if (next->chunk.first != chunk.last + 1) break;
      if (chunk.bytes.size() + next->chunk.bytes.size() > kInlineBytes) break;
      chunk.last = next->chunk.last;
      chunk.last_time_ms = next->chunk.last_time_ms;
      chunk.bytes += next->chunk.bytes;
    }
    if (chunk.last != run->last) {
      run = std::make_shared<const Run>(
          Run{chunk.first, chunk.last, chunk.first_time_ms, chunk.last_time_ms, chunk.bytes});
    }
    if (is_tiny) CompressIfPlain(chunk);
  }
  return joined;
}

bool HasEffects(BytesView entries) {
  while (const auto entry = TakeEntry(entries)) {
    if (!entry->effects.empty()) return true;
  }
  return false;
}

RunPtr Slice(const RunPtr& run, Position first, Position last) {
  if (first <= run->first && last >= run->last) return run;
  Run slice{.first = std::max(first, run->first), .last = std::min(last, run->last)};
  HARBOR_CHECK(slice.first <= slice.last);
  slice.patched_bytes = run->patched_bytes;  // At most.
  BytesView rest = run->entries;
  for (Position position = run->first; position <= slice.last; ++position) {
    const std::optional<Entry> entry = TakeEntry(rest);
    if (!entry) Fail(Fault::kCorrupt, "entry {} is missing from its run", position);
    if (position < slice.first) continue;
    if (position == slice.first) slice.first_time_ms = entry->time_ms;
    slice.last_time_ms = entry->time_ms;
    slice.entries += entry->encoded;
  }
  return std::make_shared<const Run>(std::move(slice));
}

}  // namespace harbor
