#pragma once

// What the harbor command asks a log's owner about the past. None of these keeps any state there.

#include "log/format/past_times.h"

namespace harbor {

// See log/owner/past_cut.h.
struct CutLog {
  static constexpr std::string_view kMethod = "past.cut";
  using Reply = LogCut;
  enum class By : uint8_t { kDate, kAge, kLogTime };

  LogId log{};
  By by{};
  int64_t ms = 0;
  HARBOR_FIELDS(log, by, ms);
};

struct PastRows {
  Position position = 0;  // Of the state that they are from.
  Rows rows;
  std::optional<Bytes> next;  // Where the next page begins.
  HARBOR_FIELDS(position, rows, next);
};

// A page of one key's rows, in the newest checkpoint that is not past `at`. kNotFound if history
// does not lead from one to `at`, and kRefused if this copy did not hold the key.
struct ReadPastRows {
  static constexpr std::string_view kMethod = "past.rows";
  using Reply = PastRows;

  LogId log{};
  LogPoint at;
  Bytes key;
  Bytes from_row;
  HARBOR_FIELDS(log, at, key, from_row);
};

struct PastEffects {
  Position through = 0;
  Bytes effects;
  HARBOR_FIELDS(through, effects);
};

// One key's effects in the next few MiB of entries after `after`, up to `at` at most.
struct ReadPastEffects {
  static constexpr std::string_view kMethod = "past.effects";
  using Reply = PastEffects;

  LogId log{};
  LogPoint at;
  Bytes key;
  Position after = 0;
  HARBOR_FIELDS(log, at, key, after);
};

}  // namespace harbor
