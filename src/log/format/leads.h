#pragma once

#include <span>

#include "cluster/members/records/time_base.h"
#include "log/state/gaps.h"

namespace harbor {

// A spell's time less some site's steady time.
struct Lead {
  // What is sure to be left of it once the spell's setback has grown to this.
  int64_t After(int64_t total_setback_ms) const {
    return ms - std::max<int64_t>(total_setback_ms - setback_ms, 0);
  }

  SpellId spell{};
  int64_t ms = 0;
  int64_t setback_ms = 0;  // How much of Gaps::setback_ms it allows for.
  HARBOR_FIELDS(spell, ms, setback_ms);
};

// What a site has heard of the times of a log's latest spells. No I/O, and no clock.
//
// Invariant: `ruler` plus a lead, after any later setback, is at most that spell's time. Under any
// other steady clock than that of `base` the leads are void.
struct Leads {
  static constexpr size_t kMost = 8;

  std::optional<int64_t> Of(SpellId spell, const TimeBase& present, int64_t setback_ms = 0) const;
  // Notes that a lead is at least this. With `slack_ms` it is also at most so much more, which lets
  // a standby follow a source whose clocks run slower than its own. If there are then too many,
  // the spells that come first in `wanted` are the last to go.
  void Hear(const TimeBase& present, Lead least, std::optional<int64_t> slack_ms = {},
            std::span<const SpellId> wanted = {});
  // Allows for this site's clock having gained so much on the source's.
  void Lower(int64_t ms);
  // Whether these are worth storing in place of those.
  bool DifferFrom(const Leads& stored) const;

  TimeBase base;
  std::vector<Lead> known;
  RulerId ruler{};
  HARBOR_FIELDS(base, known, ruler);
};

struct History;
struct Term;

// The spells whose leads a log needs, the most needed first: its present one, the one that
// its source has reached if it has a source, those before its open gaps, and its latest others.
std::vector<SpellId> WantedSpells(const History& history, const Term& present,
                                  std::optional<SpellId> coming);

}  // namespace harbor
