#pragma once

#include <deque>

#include "core/base/types.h"

namespace harbor {

// How long a log's engine needs for the entries that it has yet to apply. It counts positions and
// time, so entries from before a takeover weigh as much as any. No I/O.
class Backlog {
 public:
  // The engine has opened at `applied`, which says nothing of its speed.
  void NoteOpened(Instant now, Position applied) { opened_ = {now, applied}; }
  // Call it about once a second.
  void Note(Instant now, Position applied, Position last);

  // How long the oldest unapplied entry has waited, or, if that is longer, how long all of them
  // will take at the engine's speed since then.
  Duration Wait(Instant now, Position applied, Position last) const;

 private:
  struct Progress {
    Instant at{};
    Position applied = 0;
  };
  struct Mark {
    Progress progress;
    Position last = 0;
  };

  Progress opened_;
  std::deque<Mark> marks_;  // Each had unapplied entries, and a later end than the one before.
};

}  // namespace harbor
