#include "node/symptoms.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace harbor {
namespace {

constexpr size_t kSamples = 40;
// Work queues unevenly in a saturated cluster, and shunning a node only adds to the others' load.
// So a fellow with a backlog counts as at least this late.
constexpr Duration kBacklogDelay = 100ms;
// Where cores are short, a node is late once it has work, and an idle one only seems quick. So a
// fellow counts as late by its waits for this many turns on a core.
constexpr int kTurnsOfWork = 32;
// A fellow that waits this long has none to spare, and with this node's work would wait as it does.
constexpr Duration kNoSpareCore = 500us;

struct Rule {
  size_t latest;
  size_t own_count;
  size_t fellow_count;
  int factor;
};

// Fellows are judged on half as many samples. Otherwise noise, or being the first to notice an
// overload of all, would make a node stand out.
constexpr Rule kFarSlower{8, 4, 2, 5};
constexpr Rule kFitfullySlower{kSamples, 10, 5, 3};
constexpr Rule kStillSlower{20, 3, 3, 2};

// Whether a disk has been this late for the first time in the latest periods.
bool HasTurnedNoisy(const Delays& delays, Duration late, size_t latest) {
  return delays.Reached(Symptom::kDisk, 1, latest) >= late &&
         delays.Reached(Symptom::kDisk, 2, kSamples) < late;
}

bool Meets(const Rule& rule, Symptom symptom, Duration floor, const Delays& own,
           std::span<const FellowDelays> fellows) {
  const Duration delay = own.Reached(symptom, rule.own_count, rule.latest);
  const size_t quicker = std::ranges::count_if(fellows, [&](const FellowDelays& fellow) {
    if (!fellow) return false;
    const bool saturated = fellow->Saturated(rule.fellow_count, rule.latest);
    if (saturated && delay / rule.factor <= kBacklogDelay) return false;
    // When noise sets in on all disks, their quiet past says nothing.
    if (symptom == Symptom::kDisk &&
        HasTurnedNoisy(*fellow, delay / rule.factor, kFarSlower.latest))
      return false;
    Duration core_wait = fellow->core_waits.Reached(rule.fellow_count, rule.latest);
    if (core_wait >= kNoSpareCore) {
      core_wait = std::max(core_wait, own.core_waits.Reached(rule.own_count, rule.latest));
    }
    // Over twice as long too, since noisy fellows may all have a lull at once.
    const Duration late =
        std::max(fellow->Reached(symptom, rule.fellow_count, rule.latest),
                 fellow->Reached(symptom, 2 * rule.fellow_count, 2 * rule.latest));
    // Where all are starved, what is left of their other delays is noise.
    return std::max({late, fellow->Reached(Symptom::kCpu, rule.fellow_count, rule.latest),
                     kTurnsOfWork * core_wait}) < delay / rule.factor;
  });
  return delay >= floor && 2 * quicker >= fellows.size();
}

}  // namespace

void Samples::Add(Duration time) {
  newest_first_us.insert(newest_first_us.begin(), time / 1us);
  if (newest_first_us.size() > kSamples) newest_first_us.pop_back();
}

Duration Samples::Reached(size_t count, size_t latest) const {
  if (newest_first_us.size() < count) return {};
  std::vector<int64_t> sorted = newest_first_us;
  sorted.resize(std::min(latest, sorted.size()));
  std::ranges::sort(sorted, std::greater());
  return sorted.at(count - 1) * 1us;
}

bool Delays::Saturated(size_t count, size_t latest) const {
  return std::cmp_greater_equal(std::popcount(backlogs % (uint64_t{1} << latest)), count);
}

Duration Delays::Reached(Symptom symptom, size_t count, size_t latest) const {
  const auto found = longest.find(symptom);
  return found == longest.end() ? Duration{} : found->second.Reached(count, latest);
}

bool StandsOut(Symptom symptom, Duration floor, const Delays& own,
               std::span<const FellowDelays> fellows) {
  return Meets(kFarSlower, symptom, floor, own, fellows) ||
         Meets(kFitfullySlower, symptom, floor, own, fellows);
}

bool Lingers(Symptom symptom, Duration floor, const Delays& own,
             std::span<const FellowDelays> fellows) {
  return Meets(kStillSlower, symptom, floor, own, fellows);
}

}  // namespace harbor
