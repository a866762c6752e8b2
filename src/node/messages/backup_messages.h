#pragma once

// What `harbor backup` asks a log's owner. Only a hold leaves any state there.

#include "mirror/wire/messages.h"

namespace harbor {

// Where the copying of a log's rows goes on. They are of mixed ages, as in a seed.
struct BaseCursor {
  Applied start;  // The log is to be replayed from after this entry. Position 0 begins a base.
  Filter filter;
  Bytes next_row;       // Empty after the last.
  LogPoint ready;       // No row so far is from after this entry.
  WallMs ready_ms = 0;  // Its time, and its date.
  WallMs ready_date_ms = 0;
  HARBOR_FIELDS(start, filter, next_row, ready, ready_ms, ready_date_ms);
};

// What a log's newest chain has. A copy with less is refused, or it would take that chain's place.
struct BackedUp {
  Filter filter;
  Reign reign;
  HARBOR_FIELDS(filter, reign);
};

struct BaseRows {
  SeedRows piece;  // Its tally is of its own rows.
  BaseCursor next;
  HARBOR_FIELDS(piece, next);
};

// kNotFound if the log no longer has the entries that the base would need.
struct ReadBase {
  static constexpr std::string_view kMethod = "backup.rows";
  using Reply = BaseRows;

  LogId log{};
  uint64_t hold = 0;  // A base that begins makes this hold, unless it has what the base needs.
  BaseCursor from;
  uint32_t bytes = 0;
  std::optional<BackedUp> so_far;
  HARBOR_FIELDS(log, hold, from, bytes, so_far);
};

struct NewEntries {
  std::vector<Chunk> chunks;  // None at the end of the log. Each is fit to be a batch.
  Term term;                  // Of all of them.
  Position last = 0;          // Of the log.
  FormatLevel level{};
  HARBOR_FIELDS(chunks, term, last, level);
};

// kNotFound if no entries will ever follow on: the log has let go of them, has forked, or has
// another filter. kUnavailable if it has yet to reach `after`.
struct ReadNewEntries {
  static constexpr std::string_view kMethod = "backup.entries";
  using Reply = NewEntries;

  LogId log{};
  LogPoint after;
  BackedUp so_far;
  HARBOR_FIELDS(log, after, so_far);
};

// Has the log keep its entries after that point, and no earlier ones. Does nothing if it lacks any.
struct MoveHold {
  static constexpr std::string_view kMethod = "backup.hold";
  using Reply = Empty;

  LogId log{};
  uint64_t hold = 0;
  LogPoint after;
  WallMs backup_ms = 0;
  Added<uint64_t> replaced;  // The hold that 0.4.0 made for the same backup. It is dropped.
  HARBOR_FIELDS(log, hold, after, backup_ms, replaced);
};

// How far a backup had come when it last moved its hold.
struct HoldState {
  Position after = 0;  // It may be that of a base which was only begun.
  WallMs backup_ms = 0;
  HARBOR_FIELDS(after, backup_ms);
};

struct ReadHolds {
  static constexpr std::string_view kMethod = "backup.holds";
  using Reply = std::vector<HoldState>;  // Of those that the log has.

  LogId log{};
  std::vector<uint64_t> holds;
  HARBOR_FIELDS(log, holds);
};

}  // namespace harbor
