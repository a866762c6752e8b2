#pragma once

// A log's side of `harbor verify`: it pins its state at one position and hashes ranges of rows.

#include "log/owner/open_log.h"

namespace harbor {

struct PinnedState {
  uint64_t pin = 0;
  Position position = 0;
  TermId term{};
  Filter filter;  // The keys that this copy holds.
  HARBOR_FIELDS(pin, position, term, filter);
};

// Pins the state at `position` or later. With `pin`, rolls that state forward to exactly there.
struct PinState {
  static constexpr std::string_view kMethod = "log.pin";
  using Reply = PinnedState;

  LogId log{};
  uint64_t pin = 0;
  Position position = 0;
  HARBOR_FIELDS(log, pin, position);
};

struct RangeHash {
  Bytes end;  // The first row key after the range. Empty at the end of the rows.
  uint64_t hash = 0;
  uint64_t rows = 0;
  HARBOR_FIELDS(end, hash, rows);
};

// Hashes consecutive ranges from `from`: those that `ends` gives, or else some of its own choice.
// kNotFound if the pin is gone.
struct HashRanges {
  static constexpr std::string_view kMethod = "log.hash_ranges";
  using Reply = std::vector<RangeHash>;

  LogId log{};
  uint64_t pin = 0;
  Filter filter;
  Bytes from;
  std::vector<Bytes> ends;
  HARBOR_FIELDS(log, pin, filter, from, ends);
};

struct RowHash {
  Bytes key;  // The user's.
  uint64_t hash = 0;

  auto operator<=>(const RowHash&) const = default;
  HARBOR_FIELDS(key, hash);
};

// A hash for each row in a range, or for its first few MiB.
struct HashRows {
  static constexpr std::string_view kMethod = "log.hash_rows";
  using Reply = std::vector<RowHash>;

  LogId log{};
  uint64_t pin = 0;
  Filter filter;
  Bytes from;
  Bytes end;
  HARBOR_FIELDS(log, pin, filter, from, end);
};

class Comparisons {
 public:
  explicit Comparisons(OpenLog& open_log);

  Task<PinnedState> Answer(PinState request);
  Task<std::vector<RangeHash>> Answer(HashRanges request);
  Task<std::vector<RowHash>> Answer(HashRows request);

  Scope& scope() { return scope_; }

 private:
  struct Pin {
    std::shared_ptr<const Snapshot> snapshot;
    Instant used_at;
  };

  std::shared_ptr<const Snapshot> Use(uint64_t pin);
  Task<std::shared_ptr<const Snapshot>> RollForward(std::shared_ptr<const Snapshot> snapshot,
                                                    Position position);
  Task<> DropIdlePins();

  OpenLog& open_log_;
  std::map<uint64_t, Pin> pins_;
  Scope scope_;
};

}  // namespace harbor
