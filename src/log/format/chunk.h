#pragma once

#include <memory>

#include "core/base/pack.h"
#include "core/runtime/task.h"
#include "log/state/entry.h"

namespace harbor {

using RunPtr = std::shared_ptr<const Run>;

// A run's entries in one or more zstd frames.
using Frames = std::shared_ptr<const Bytes>;

// A run of entries as it is stored and shipped. A standby stores the chunks that it is sent.
struct Chunk {
  Position first = 0;
  Position last = 0;
  WallMs first_time_ms = 0;
  WallMs last_time_ms = 0;
  bool compressed = false;
  Bytes bytes;
  HARBOR_FIELDS(first, last, first_time_ms, last_time_ms, compressed, bytes);
};

// Up to this size, compressing or checking a chunk is quicker than handing it to another thread.
inline constexpr size_t kInlineBytes = 64 * kKiB;

// A smaller run compresses poorly, and most of the cost is the call's. So it travels plain, and is
// compressed with others: in a stream's record, in a message to a peer, and in its log's stripe.
inline constexpr size_t kTinyBytes = 6 * kKiB;

inline bool IsTinyAndPlain(const Chunk& chunk) {
  return !chunk.compressed && chunk.bytes.size() < kTinyBytes;
}

// These may be called from any thread.
Bytes Compress(BytesView bytes);
Bytes Decompress(BytesView frames);  // Throws kCorrupt.

Chunk PlainChunk(const Run& run);
Chunk CompressedChunk(const Run& run);
// Leaves it plain if it does not shrink.
void CompressIfPlain(Chunk& chunk);
// One chunk for consecutive runs. Compresses only those whose place in `frames` is null.
Chunk JoinedChunk(std::span<const RunPtr> runs, std::span<const Frames> frames);
// Whether its first run exceeds kFullCommitBytes, or claims to.
bool IsLarge(const Chunk& chunk);
size_t EntryBytesOf(const Chunk& chunk);  // Throws kCorrupt.
RunPtr RunOf(Chunk chunk);                // Throws kCorrupt.
// For the loop. Unpacks many on several threads. Throws kCorrupt.
Task<std::vector<RunPtr>> RunsOf(std::vector<Chunk> chunks);
// For chunks from outside: throws kCorrupt unless it holds just the well-formed entries it names.
RunPtr CheckedRunOf(const Chunk& chunk);

// A chunk, and the run that it holds.
struct Unpacked {
  Chunk chunk;
  RunPtr run;
};
std::vector<Unpacked> UnpackChunks(std::vector<Chunk> chunks);  // Throws kCorrupt.
// Joins the tiny plain ones that follow each other, and compresses them.
std::vector<Unpacked> JoinTiny(std::vector<Unpacked> parts);

// Whether any entry is more than a heartbeat.
bool HasEffects(BytesView entries);

// The entries of `run` from `first` to `last`, which must overlap it.
RunPtr Slice(const RunPtr& run, Position first, Position last);

}  // namespace harbor
