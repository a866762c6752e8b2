#pragma once

// Puts a primary's keys back as they were at a past moment, by new entries.
//
// Invariants:
// 1. A key is written only if an entry after the moment changed it, and both sites held it then.
// 2. It gets the value and the deadline that it had. If it had none, or that deadline has passed,
//    it is deleted.
// 3. No write that follows the plan is undone. Its key is skipped.
//
// Nothing is remembered between runs. A key that is already as it was is simply not in the plan.

#include "cli/operate/past_moment.h"

namespace harbor {

struct RestorePlan {
  enum class Step : uint8_t {
    kReplace,
    kRecreate,
    kDelete,  // It was made after the moment.
    kExpire,  // It would have expired by now.
  };

  struct Log {
    std::vector<Bytes> keys;  // In order.
    std::vector<Step> steps;  // One for each of them.
  };

  WallMs date_ms = 0;       // Of the moment.
  WallMs undo_date_ms = 0;  // Of a moment before any of the plan's writes.
  Filter filter;            // What was asked for, as far as both sites held it.
  std::vector<Log> logs;
  uint64_t unchanged = 0;   // Keys that were written since, and are as they were.
  uint64_t straddling = 0;  // As KeyChanges has it.
};

struct RestoreOrder {
  PastTime time;
  Filter filter;
  bool only_plans = false;
  // Is called before any write.
  std::function<void(const RestorePlan&)> show_plan = [](const RestorePlan&) {};
  // Gets a count, and words that follow it.
  std::function<void(uint64_t, std::string_view)> progress = [](uint64_t, std::string_view) {};
  // Ends only by throwing. The restore then stops, drops its branch, and throws the same.
  std::function<Task<>()> interruption;
};

struct Restored {
  uint64_t written = 0;
  std::vector<Bytes> skipped;  // They changed after the plan.
  std::vector<Bytes> torn;     // Large collections that changed between two of their parts.
  // Left alone, since another restore had only partly written them at that time.
  std::vector<Bytes> without_past;
};

// `source` has the history, and may be `primary` itself. Throws as FindPastMoment does. After any
// error, some of the plan may have been written.
Task<Restored> Restore(Site& primary, Site& source, RestoreOrder order);

}  // namespace harbor
