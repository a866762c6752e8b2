#pragma once

// A log's time advances only by monotonic clocks. Where none that knew it kept running, as when a
// site loses power, it goes on from the last entry, and the log has a *gap* of unknown length. The
// stretches between gaps are *spells*. One also ends where a log goes on by what a peer told of its
// time, as at a promotion. No I/O, and no clock.
//
// Invariant: the least that a gap took rests on monotonic clocks alone. The most may rest on dates
// or on an operator's word.

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "core/base/pack.h"

namespace harbor {

// Random. A spell's time runs on after the log has left it, at any site that still follows it.
enum class SpellId : uint64_t {};

// Clocks that are closer than this agree.
constexpr int64_t kDateSlackMs = 1000;

// Two right clocks differ by at most this.
constexpr int64_t kDateMarginMs = 100;

template <class T>
bool operator==(const Added<T>& one, const Added<T>& other) {
  return one && other ? *one == *other : !one && !other;
}

struct Gap {
  SpellId spell_before{};
  WallMs at_ms = 0;              // The time of the last entry before it.
  int64_t ahead_of_date_ms = 0;  // That time less that entry's date.
  // Set once, by a peer's monotonic clock, or before 0.5.0 by an operator. Until then the gap is
  // *open*. The lengths from any gap on never add up to more than the truth, so a total of several
  // is all given to the first.
  std::optional<int64_t> length_ms;
  // How much of such a total, given to an earlier gap, may belong to this one or to later ones.
  int64_t shared_ms = 0;
  // An outage that 0.3.0 was still doubting. The deadlines that it set meanwhile include this,
  // and older ones do not. Nothing tells them apart.
  int64_t counted_ms = 0;
  // How far the log's time ran on after `at_ms`, before writes began again. Only 0.4.1 reads it.
  int64_t seen_ms = 0;
  bool date_was_denied = false;    // As in Gaps, when it began.
  int64_t setback_ms = 0;          // Likewise.
  Added<int64_t> earlier_date_ms;  // Likewise.
  // An operator's bound. It takes the place of the dates while the gap is open.
  Added<int64_t> at_most_ms;

  bool operator==(const Gap&) const = default;
  HARBOR_FIELDS(spell_before, at_ms, ahead_of_date_ms, length_ms, shared_ms, counted_ms, seen_ms,
                date_was_denied, setback_ms, earlier_date_ms, at_most_ms);
};

// What a Gap adds to a Lapse, and no more.
struct GapLength {
  int64_t sure_ms = 0;
  int64_t unsure_ms = 0;  // It may have been so much longer.
  int64_t shared_ms = 0;  // As in Gap.

  bool operator==(const GapLength&) const = default;
  HARBOR_FIELDS(sure_ms, unsure_ms, shared_ms);
};

// What some of a log's gaps took, beyond the log's time.
struct Lapse {
  int64_t least_ms = 0;
  int64_t likely_ms = 0;
  std::optional<int64_t> most_ms = 0;  // Empty if nothing bounds it.
};

// What the clocks in reach say of the present.
struct PresentDate {
  int64_t ahead_of_date_ms = 0;  // The log's time less its date.
  // By how much the latest clock is later than that date. Empty if the true date may be any later.
  std::optional<int64_t> later_date_ms = 0;
};

// The gaps that nothing has measured yet.
struct OpenGaps {
  uint32_t count = 0;
  WallMs since_ms = 0;     // The date at which the first began.
  int64_t by_date_ms = 0;  // How long they were, if the date was right before them and is now.
  SpellId spell{};         // The log's present one.
  Added<int64_t> seen_ms;  // Only 0.4.1 sets it.
  // If nothing bounds some: the first of those is so many from the end of all gaps, counting
  // itself.
  Added<uint32_t> unbounded;
  Added<int64_t> at_most_ms;  // Of the last.
  HARBOR_FIELDS(count, since_ms, by_date_ms, spell, seen_ms, unbounded, at_most_ms);
};

// All of a log's gaps.
struct Gaps {
  // Every term stores the lists, so they are bounded.
  static constexpr size_t kMostRemembered = 32;
  static constexpr size_t kMostLengths = 256 - kMostRemembered;

  SpellId spell{};              // The present one. 0 in the terms of earlier releases.
  std::vector<Gap> remembered;  // Oldest first.
  uint32_t forgotten = 0;       // How many came before those.
  int64_t forgotten_ms = 0;     // Their lengths, by the dates where nothing measured them.
  // Below FormatLevel::kContinuity: some clock in reach is far from the term's date. No field there
  // says how far, so the dates do not bound a gap that follows.
  bool date_is_denied = false;
  // The most by which changes of ruler have set the present spell's time back, in all.
  int64_t setback_ms = 0;
  // Of the latest forgotten ones, so that a measured gap goes on counting.
  Added<std::vector<GapLength>> forgotten_lengths;
  // Below FormatLevel::kContinuity: the most by which the term's date is behind the site's.
  Added<int64_t> date_lag_ms;
  // By how much the earliest clock in reach is earlier than the term's date, to within the slack.
  // A gap that follows may end by that clock, so its bound must begin by it too.
  Added<int64_t> earlier_date_ms;

  uint32_t count() const { return forgotten + remembered.size(); }
  // Of the gaps after the first `passed`.
  Lapse Since(uint32_t passed, PresentDate present) const;
  // The lengths of the measured gaps after an entry of this time.
  int64_t MeasuredAfter(WallMs time_ms) const;
  bool HasOpen() const;
  std::optional<OpenGaps> Unmeasured(PresentDate present) const;

  void Add(Gap gap, SpellId spell_after);
  // Gives each open one of the `last` gaps an operator's bound, and yields how many those are.
  // Throws kInvalid.
  uint32_t Bound(uint32_t last, int64_t at_most_ms);
  // `ahead_ms` gives the least by which an earlier spell's time is ahead of the present one's, if
  // that is known. It is what all gaps since took.
  void Measure(const std::function<std::optional<int64_t>(SpellId)>& ahead_ms);

  bool operator==(const Gaps&) const = default;
  HARBOR_FIELDS(spell, remembered, forgotten, forgotten_ms, date_is_denied, setback_ms,
                forgotten_lengths, date_lag_ms, earlier_date_ms);

 private:
  GapLength ForgottenSince(uint32_t passed) const;
  // The open gaps from `first` on took this long in all.
  void GiveToOpen(size_t first, int64_t open_ms);
};

}  // namespace harbor
