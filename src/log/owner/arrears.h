#pragma once

// What a standby's log may once have confirmed, and lacks now, since its disks may have forgotten.
// testkit/model/arrears.pml checks these rules.
//
// The log is not read while it may lack such an entry and its source answers. Only the source's
// word or its entries end that. Silence suspends it, since a standby must serve when its source is
// gone, but proves nothing. Nor does it excuse a log that was told what it lacks.

#include "core/runtime/signal.h"
#include "log/format/directory_state.h"
#include "log/format/known_lack.h"

namespace harbor {

class Arrears {
 public:
  explicit Arrears(Position owed = 0) : owed_(owed), is_named_(owed != kOwesUnknown) {
    if (owed == 0) lack_.emplace();
  }

  // Whether a log that ends at `last` may lack something.
  bool Remain(Position last) const { return last < owed_; }
  bool PutOffReads(Position last) const { return Remain(last) && !IsExcused(last); }
  bool is_named() const { return is_named_; }
  // The most that its source has said it confirmed, while it lacked that. Empty until this owner
  // knows what earlier ones were told.
  const std::optional<KnownLack>& lack() const { return lack_; }
  Signal& doubted() { return doubted_; }
  // Grows with each Doubt. An answer counts only if it was asked for after the last.
  uint64_t doubts() const { return doubts_; }

  // The log may have lost any number of entries.
  void Doubt();
  // Its source's log ends there, so it cannot have confirmed more.
  void NoteSourceEnd(Position end);
  // Its source says that it has confirmed at most so much. The first such word stands.
  void NoteWord(Position most);
  void NoteLack(const KnownLack& lack) { lack_ = lack; }
  // Its source did not answer a question that was asked when the log ended at `last`.
  void NoteSilence(Position last) { silent_at_ = last; }
  // Its source will never ship what is owed.
  void End() { owed_ = 0; }

 private:
  // An entry shows that the source is back. But with no figure, entries would never end the wait.
  bool IsExcused(Position last) const {
    return lack_ && silent_at_ && (owed_ == kOwesUnknown || *silent_at_ == last);
  }

  Position owed_;
  bool is_named_;
  std::optional<Position> silent_at_;
  std::optional<KnownLack> lack_;
  uint64_t doubts_ = 0;
  Signal doubted_;
};

}  // namespace harbor
