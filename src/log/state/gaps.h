#pragma once

// A log's time advances only by monotonic clocks. Where none that knew it kept running, as when a
// site loses power, it goes on from the last entry, and the log has a *gap* of unknown length. The
// stretches between gaps are *spells*. One also ends where a log goes on by what a peer told of its
// time, as at a promotion. No I/O, and no clock.

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "core/base/level.h"
#include "core/base/pack.h"

namespace harbor {

// Random. A spell's time runs on after the log has left it, at any site that still follows it.
enum class SpellId : uint64_t {};

// Clocks that are closer than this agree.
constexpr int64_t kDateSlackMs = 1000;

struct Gap {
  SpellId spell_before{};
  WallMs at_ms = 0;              // The time of the last entry before it.
  int64_t ahead_of_date_ms = 0;  // That time less that entry's date.
  // Set once, by a peer's monotonic clock or by an operator. The lengths from any gap on never add
  // up to more than the truth, so a total of several is all given to the first.
  std::optional<int64_t> length_ms;
  // How much of such a total, given to an earlier gap, may belong to this one or to later ones.
  int64_t shared_ms = 0;
  // An outage that 0.3.0 was still doubting. The deadlines that it set meanwhile include this,
  // and older ones do not. Nothing tells them apart.
  int64_t counted_ms = 0;
  // How far the log's time ran on after `at_ms`, before writes began again. An operator's length
  // includes this, so it is taken off, or the log would run ahead of true time.
  int64_t seen_ms = 0;
  bool date_was_denied = false;  // As in Gaps, when it began.
  int64_t setback_ms = 0;        // Likewise.

  bool operator==(const Gap&) const = default;
  HARBOR_FIELDS(spell_before, at_ms, ahead_of_date_ms, length_ms, shared_ms, counted_ms, seen_ms,
                date_was_denied, setback_ms);
};

// What a Gap adds to a Lapse, and no more.
struct GapLength {
  int64_t sure_ms = 0;
  int64_t unsure_ms = 0;  // It may have been so much longer.
  int64_t shared_ms = 0;  // As in Gap.

  bool operator==(const GapLength&) const = default;
  HARBOR_FIELDS(sure_ms, unsure_ms, shared_ms);
};

template <class T>
bool operator==(const Added<T>& one, const Added<T>& other) {
  return one && other ? *one == *other : !one && !other;
}

// What some of a log's gaps took, beyond the log's time.
//
// Invariant: `least_ms` is no more than the truth, and rests on no date.
struct Lapse {
  int64_t least_ms = 0;
  int64_t likely_ms = 0;
  // By the dates where nothing else tells. Empty if those cannot be trusted.
  std::optional<int64_t> most_ms = 0;
};

// The gaps that nothing has measured yet.
struct OpenGaps {
  // What the dates show, counted as for Gaps::SettleAs.
  int64_t TotalByDatesMs() const { return std::max<int64_t>(by_date_ms + seen_ms.value_or(0), 0); }

  uint32_t count = 0;
  WallMs since_ms = 0;     // The date at which the first began.
  int64_t by_date_ms = 0;  // How long they were, if the date was right before them and is now.
  SpellId spell{};         // The log's present one.
  Added<int64_t> seen_ms;  // As in Gap, of them all.
  HARBOR_FIELDS(count, since_ms, by_date_ms, spell, seen_ms);
};

// All of a log's gaps. Each `ahead_of_date_ms` that a method takes is the log's present one.
struct Gaps {
  // Every term stores the lists, so they are bounded.
  static constexpr size_t kMostRemembered = 32;
  static constexpr size_t kMostLengths = 256 - kMostRemembered;

  SpellId spell{};              // The present one. 0 in the terms of earlier releases.
  std::vector<Gap> remembered;  // Oldest first.
  uint32_t forgotten = 0;       // How many came before those.
  int64_t forgotten_ms = 0;     // Their lengths, by the dates where nothing measured them.
  // Most machines' clocks deny the term's date, so no later gap may be settled from it.
  bool date_is_denied = false;
  // The most by which changes of ruler have set the present spell's time back, in all.
  int64_t setback_ms = 0;
  // Of the latest forgotten ones, so that a measured gap goes on counting.
  Added<std::vector<GapLength>> forgotten_lengths;
  // The most by which the term's date is behind the site's. No later gap may count that.
  Added<int64_t> date_lag_ms;

  uint32_t count() const { return forgotten + remembered.size(); }
  // Of the gaps after the first `passed`. Other clocks are `date_behind_ms` later than the date.
  Lapse Since(uint32_t passed, int64_t ahead_of_date_ms, int64_t date_behind_ms = 0) const;
  // The lengths of the measured gaps after an entry of this time.
  int64_t MeasuredAfter(WallMs time_ms) const;
  std::optional<OpenGaps> Unmeasured(int64_t ahead_of_date_ms) const;

  void Add(Gap gap, SpellId spell_after, FormatLevel level = FormatLevel::kNewest);
  // Gives the open gaps the total that the dates show. Throws kRefused if they cannot be right.
  void SettleByDates(int64_t ahead_of_date_ms);
  // The total is from the last entry before each open gap until writes began again.
  void SettleAs(int64_t total_ms);
  // `ahead_ms` gives the least by which an earlier spell's time is ahead of the present one's, if
  // that is known. It is what all gaps since took.
  void Measure(const std::function<std::optional<int64_t>(SpellId)>& ahead_ms);

  bool operator==(const Gaps&) const = default;
  HARBOR_FIELDS(spell, remembered, forgotten, forgotten_ms, date_is_denied, setback_ms,
                forgotten_lengths, date_lag_ms);

 private:
  Lapse RememberedSince(size_t first, int64_t ahead_of_date_ms, int64_t date_behind_ms) const;
  GapLength ForgottenSince(uint32_t passed) const;
  // The open gaps from `first` on took this long in all.
  void GiveToOpen(size_t first, int64_t open_ms);
};

}  // namespace harbor
