#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>

namespace harbor {

using Bytes = std::string;
using BytesView = std::string_view;

using Duration = std::chrono::microseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using namespace std::chrono_literals;

// Milliseconds since 1970, by some node's wall clock.
using WallMs = int64_t;

// An entry's number in its log: dense, from 1, and the same in every cluster.
using Position = uint64_t;

enum class ClusterId : uint64_t {};
enum class NodeId : uint32_t {};       // A hash of the node's name.
enum class Incarnation : uint64_t {};  // Random at each start of a node. Never 0.
enum class LogId : uint32_t {};
enum class TermId : uint64_t {};  // Random. 0 stands before the first entry.

// Grows with each owner of a log. The top bits are the generation of etcd's contents.
enum class Epoch : uint64_t {};
constexpr int kGenerationShift = 40;

template <class Enum>
  requires std::is_enum_v<Enum>
constexpr auto Raw(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

constexpr uint32_t GenerationOf(Epoch epoch) { return Raw(epoch) >> kGenerationShift; }

// Who goes first on a disk or a connection, most urgent first.
enum class Priority : uint8_t { kCommit, kRead, kFlush, kCompaction, kRepair, kScrub };

constexpr size_t kKiB = 1024;
constexpr size_t kMiB = 1024 * kKiB;
constexpr size_t kGiB = 1024 * kMiB;

constexpr size_t kMaxKeyBytes = 64 * kKiB;
constexpr size_t kMaxValueBytes = 16 * kMiB;
constexpr size_t kMaxEntryBytes = 32 * kMiB;
constexpr size_t kFullCommitBytes = 4 * kMiB;
// Room for a full commit followed by one entry of the largest size.
constexpr size_t kMaxMessageBytes = kMaxEntryBytes + 16 * kMiB;

}  // namespace harbor
