#pragma once

// Makes the writes of an export again, on the primary that lacks them.
//
// Invariants:
// 1. A write is made whole or not at all, and each key gets its writes in their order.
// 2. It is made only if the export is certain of it, all earlier writes to its keys are there, and
//    nothing else has written those keys since the fork.
// 3. Its entry carries its mark, and no other entry does. Only that shows a later run that it is
//    there, since a client's write may have the same effects.
// 4. When a run ends, no key has the deadline of a withheld write, unless a client has written it.

#include "cli/operate/site.h"
#include "log/collections/reapply.h"

namespace harbor {

// An exported entry, or all of one key's exported rows.
struct LostWrite {
  enum class Fate : uint8_t {
    kPlanned,
    kApplied,
    kPresent,  // An earlier run has made it, or a call whose answer was lost.
    // The others are withheld.
    kUncertain,
    kConflict,
    kUnchecked,  // The primary cannot tell what it has written since the fork.
    kUnfit,      // As in WriteOutcomes.
    kBlocked,    // It builds on a write that is withheld, or has a deadline from one.
    kBegun,      // It is joined with a write that an earlier run has made by itself.
  };

  std::vector<size_t> lines;  // Of the file, from 1.
  bool is_rows = false;
  ExportedEffects effects;
  Fate fate = Fate::kPlanned;
  // In the log that had it. For rows, they are those of its end.
  Position position = 0;
  WallMs time_ms = 0;
  std::optional<Dating> dating;  // Of its deadlines. If none is known, the fork's serves.

  bool is_there() const { return fate == Fate::kApplied || fate == Fate::kPresent; }
  bool is_withheld() const { return fate >= Fate::kUncertain; }
};

struct LostLog {
  LogId id{};
  std::optional<LogPoint> fork;
  std::vector<LostWrite> writes;  // Entries in order, and then rows.
  bool is_trimmed = false;        // Its entries are not all of its lost writes. See JoinBySlot.
  // An export of 0.4.0 may not show that. It is taken to be, unless the operator knows better.
  bool may_be_trimmed = false;
  bool is_said_untrimmed = false;
  bool keeps_to_tags = false;  // By the operator's word, no write had keys of two hash tags.

  bool is_joined() const { return is_trimmed || (may_be_trimmed && !is_said_untrimmed); }
};

// Gives a fate to each write that is not to be made, and writes nothing. Then, if `proceed` says
// so, makes the others, unless their keys have changed by then. `progress` gets how many it has.
Task<> Replay(Site& primary, std::span<LostLog> logs, std::function<bool()> proceed,
              std::function<void(uint64_t)> progress);

}  // namespace harbor
