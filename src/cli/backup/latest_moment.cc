#include "cli/backup/latest_moment.h"

#include "core/runtime/for_each.h"
#include "log/format/step_back.h"

namespace harbor {
namespace {

// Parts of a trail in a row, whose entries took their times by one ruler.
struct Stretch {
  const Trail* trail = nullptr;
  size_t first_part = 0;
  const Term* clock = nullptr;
  // In steady time. Only a part's last time is known unread, so the first may be too early.
  WallMs from_ms = 0;
  WallMs through_ms = 0;
};

// A steady time, and for each log a stretch that has it.
struct SharedTime {
  WallMs steady_ms = 0;
  std::vector<Stretch*> stretches;

  bool IsBefore(const SharedTime& other) const {
    const Term& own = *stretches[0]->clock;
    const Term& others = *other.stretches[0]->clock;
    return ShareSteadyTime(own, others) ? steady_ms < other.steady_ms : IsEarlier(own, others);
  }
};

bool ShareRuler(const Term& one, const Term& other) {
  return ShareSteadyTime(one, other) && one.ruler == other.ruler;
}

bool FollowsLoss(const Trail& trail, size_t part) {
  return trail.history.HasLossAfter(trail.Before(part).position);
}

std::vector<Stretch> StretchesOf(const Trail& trail) {
  const BaseCursor& base = trail.chain.base;
  std::vector<Stretch> stretches;
  for (size_t part = 0; part < trail.entries.size(); ++part) {
    const Applied last = trail.entries[part].place.last;
    if (last.position <= base.ready.position) continue;
    const Term& term = trail.history.TimesAt(last.position);
    if (stretches.empty() || !ShareRuler(*stretches.back().clock, term) ||
        FollowsLoss(trail, part)) {
      const WallMs from_ms = std::max(trail.Before(part).time_ms, base.ready_ms);
      stretches.push_back({&trail, part, &term, from_ms - term.lead_ms});
    }
    stretches.back().through_ms = last.time_ms - term.lead_ms - Chain::kMarginMs;
  }
  return stretches;
}

// The latest time of the clock that all logs have, up to `steady_ms`.
std::optional<SharedTime> LatestBy(const Term& clock, WallMs steady_ms,
                                   std::vector<std::vector<Stretch>>& logs) {
  SharedTime shared{steady_ms, std::vector<Stretch*>(logs.size())};
  for (size_t log = 0, agreed = 0; agreed < logs.size(); log = (log + 1) % logs.size(), ++agreed) {
    Stretch* best = nullptr;
    for (Stretch& stretch : logs[log]) {
      const bool fits = stretch.from_ms <= std::min(shared.steady_ms, stretch.through_ms) &&
                        ShareRuler(clock, *stretch.clock);
      if (fits && (best == nullptr || stretch.through_ms > best->through_ms)) best = &stretch;
    }
    if (best == nullptr) return std::nullopt;
    shared.stretches[log] = best;
    if (best->through_ms >= shared.steady_ms) continue;
    shared.steady_ms = best->through_ms;
    agreed = 0;
  }
  return shared;
}

std::optional<SharedTime> LatestShared(std::vector<std::vector<Stretch>>& logs) {
  std::optional<SharedTime> latest;
  for (const Stretch& stretch : logs[0]) {
    std::optional<SharedTime> shared = LatestBy(*stretch.clock, stretch.through_ms, logs);
    if (shared && !(latest && shared->IsBefore(*latest))) latest = std::move(shared);
  }
  return latest;
}

// Each term has its own lead.
WallMs LogTimeOf(const Stretch& stretch, WallMs steady_ms) {
  const Trail& trail = *stretch.trail;
  for (size_t part = stretch.first_part;; ++part) {
    const Applied last = trail.entries.at(part).place.last;
    const WallMs time_ms = steady_ms + trail.history.TimesAt(last.position).lead_ms;
    if (time_ms < last.time_ms) return std::max(time_ms, trail.Before(part).time_ms);
  }
}

// Takes a time that proved to be no moment out of the stretches.
void RuleOut(const SharedTime& time, std::span<const LogCut> cuts) {
  time.stretches[0]->through_ms = time.steady_ms - 1;
  if (cuts.size() < time.stretches.size()) {
    Stretch& lacking = *time.stretches[cuts.size()];
    if (FollowsLoss(*lacking.trail, lacking.first_part)) lacking.from_ms = time.steady_ms + 1;
  }
  for (size_t log = 0; log < cuts.size(); ++log) {
    Stretch& stretch = *time.stretches[log];
    if (ShareRuler(*stretch.clock, cuts[log].kept.term)) continue;
    stretch.from_ms = std::max(cuts[log].dropped.steady_ms(), time.steady_ms + 1);
  }
}

}  // namespace

Task<std::vector<TrailCut>> FindLatestMoment(ObjectStore& store, std::span<const Trail> trails,
                                             uint32_t logs) {
  constexpr size_t kCutsAtOnce = 128;
  std::vector<std::vector<Stretch>> stretches(logs);
  for (const Trail& trail : trails) {
    std::ranges::copy(StretchesOf(trail), std::back_inserter(stretches.at(Raw(trail.log))));
  }
  while (const std::optional<SharedTime> time = LatestShared(stretches)) {
    const auto cut = [&](size_t log) {
      const Stretch& stretch = *time->stretches[log];
      return CutTrail(store, *stretch.trail, {LogTimeOf(stretch, time->steady_ms)});
    };
    std::vector<LogCut> cuts;
    for (Result<LogCut>& outcome : co_await ForEach<LogCut>(logs, kCutsAtOnce, cut)) {
      if (outcome.Is(Fault::kNotFound)) break;
      cuts.push_back(std::move(*outcome));
    }
    if (cuts.size() < logs || !AreOneMoment(cuts)) {
      RuleOut(*time, cuts);
      continue;
    }
    std::vector<TrailCut> moment(logs);
    for (size_t log = 0; log < logs; ++log) {
      moment[log] = {time->stretches[log]->trail, std::move(cuts[log])};
    }
    co_return moment;
  }
  co_return std::vector<TrailCut>();
}

}  // namespace harbor
