#pragma once

// A log's time advances only by monotonic clocks. Where none that knew it kept running, as when a
// site loses power, it goes on from the last entry, and the log has a *gap* of unknown length. The
// stretches between gaps are *spells*. One also ends where a log goes on by what a peer told of its
// time, as at a promotion. No I/O, and no clock.

#include <algorithm>
#include <optional>
#include <vector>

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

// What a log's gaps may have taken, beyond the log's time.
struct Lapse {
  int64_t measured_ms = 0;
  // How far the date has gained on the log's time. Empty if every gap is measured.
  std::optional<int64_t> by_date_ms;
  // The most that it can be, if each gap is measured alone or in a total.
  std::optional<int64_t> most_ms;
  // What may come on top of either, for a deadline that may or may not include Gap::counted_ms.
  int64_t unsure_ms = 0;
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
  // Every term stores the list, so it is bounded.
  static constexpr size_t kMostRemembered = 32;

  SpellId spell{};              // The present one. 0 in the terms of earlier releases.
  std::vector<Gap> remembered;  // Oldest first.
  uint32_t forgotten = 0;       // How many came before those.
  int64_t forgotten_ms = 0;     // Their lengths, by the dates where nothing measured them.
  // Most machines' clocks deny the term's date, so no later gap may be settled from it.
  bool date_is_denied = false;
  // The most by which changes of ruler have set the present spell's time back, in all.
  int64_t setback_ms = 0;

  uint32_t count() const { return forgotten + remembered.size(); }
  SpellId SpellAfter(size_t index) const;
  // Of the gaps after the first `passed`.
  Lapse Since(uint32_t passed, int64_t ahead_of_date_ms) const;
  // The lengths of the measured gaps after an entry of this time.
  int64_t MeasuredAfter(WallMs time_ms) const;
  std::optional<OpenGaps> Unmeasured(int64_t ahead_of_date_ms) const;

  void Add(Gap gap, SpellId spell_after);
  // Gives the open gaps the total that the dates show. Throws kRefused if they cannot be right.
  void SettleByDates(int64_t ahead_of_date_ms);
  // The total is from the last entry before each open gap until writes began again.
  void SettleAs(int64_t total_ms);
  // Records that the gaps from `first` through `last` took this long in all. `first` must be open.
  void Measure(size_t first, size_t last, int64_t total_ms);

  bool operator==(const Gaps&) const = default;
  HARBOR_FIELDS(spell, remembered, forgotten, forgotten_ms, date_is_denied, setback_ms);

 private:
  int64_t ByDates(size_t index, int64_t ahead_of_date_ms) const;
  void GiveToOpen(int64_t total_ms);
  void Share(size_t first, size_t last, int64_t open_ms);
};

}  // namespace harbor
