#pragma once

#include <list>
#include <mutex>
#include <optional>
#include <random>
#include <unordered_map>

#include "core/base/types.h"

namespace harbor::resp {

// Scans go in byte order, so their place is a key, but clients take only an integer. This node-wide
// table stands between. Thread-safe.
class Cursors {
 public:
  struct Place {
    Bytes subject;            // The collection. Empty for SCAN.
    std::vector<LogId> logs;  // Those that a SCAN has left. It is in the last.
    Bytes from;

    bool operator==(const Place&) const = default;
  };

  static constexpr uint64_t kAnchors = 1ULL << 44;

  explicit Cursors(uint64_t seed, size_t byte_limit = 16 * kMiB)
      : byte_limit_(byte_limit), random_(seed) {}

  // A new cursor, never 0, that follows on from `previous`. The oldest go when the table is full.
  // The cursor carries `anchor`, which is below kAnchors, if it can.
  uint64_t Save(Place place, uint64_t previous, std::optional<uint64_t> anchor = {});
  // Throws a Rejection if the cursor is unknown. A cursor may be used again until its successor has
  // been, so that a client can repeat a call whose reply it lost.
  Place Load(uint64_t cursor);
  // The same, but an unknown cursor gives nothing.
  std::optional<Place> Find(uint64_t cursor);
  [[noreturn]] static void RejectUnknown();

  // Any node can tell this from the cursor.
  static std::optional<uint64_t> AnchorIn(uint64_t cursor);

 private:
  // Cursors have at most 14 digits, which Lua prints in full, and are above the size of any set.
  static constexpr uint64_t kLeast = kAnchors;
  static constexpr uint64_t kAnchored = kAnchors;

  struct Saved {
    uint64_t cursor;
    uint64_t previous;
    Place place;
    bool shared = false;  // Several scans were given it, so none may retire it.
    size_t bytes() const {
      return 192 + place.subject.size() + place.logs.size() * sizeof(LogId) + place.from.size();
    }
  };

  void Forget(uint64_t cursor);

  const size_t byte_limit_;
  std::mutex mutex_;
  std::mt19937_64 random_;
  std::list<Saved> oldest_first_;
  std::unordered_map<uint64_t, std::list<Saved>::iterator> by_cursor_;
  size_t bytes_ = 0;
};

}  // namespace harbor::resp
