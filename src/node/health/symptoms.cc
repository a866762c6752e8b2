#include "node/health/symptoms.h"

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
// A sync or a call is timed on the loop, and ends after so many of its turns at most.
constexpr int kTurnsOfACall = 6;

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

// An idle disk only seems quick, so two disks are compared in the periods that both have timed.
Duration DiskDelayBeside(const Delays& fellow, const Rule& rule, const Delays& own) {
  if (!own.longest.contains(Symptom::kDisk) || !fellow.longest.contains(Symptom::kDisk)) return {};
  Samples shared = own.longest.at(Symptom::kDisk);
  const std::vector<int64_t>& theirs = fellow.longest.at(Symptom::kDisk).newest_first_us;
  for (size_t age = 0; age < shared.newest_first_us.size(); ++age) {
    const bool timed = age < theirs.size() && theirs[age] * 1us != Samples::kNone;
    if (!timed) shared.newest_first_us[age] = Samples::kNone / 1us;
  }
  return shared.Reached(rule.own_count, rule.latest);
}

// Whether a disk has been this late in the latest periods, and in none before them.
bool HasTurnedNoisy(const Delays& delays, Duration late, size_t latest) {
  size_t times = 0;
  while (times < latest && delays.Reached(Symptom::kDisk, times + 1, latest) >= late) {
    ++times;
  }
  return times > 0 && delays.Reached(Symptom::kDisk, times + 1, kSamples) < late;
}

// The part of a node's delay that would move to the fellow along with its work.
Duration DueToWork(const Rule& rule, Symptom symptom, const Delays& own, const Delays& fellow) {
  const auto usual = [&](const Samples& of) { return of.Reached(rule.own_count, rule.latest); };
  const auto excess = [&](Samples Work::* part) {
    return std::max(usual(own.work.*part) - usual(fellow.work.*part), Duration{});
  };
  Duration due{};
  // Pulse has left the node's own turns out of the CPU's delay already.
  if (symptom != Symptom::kCpu) due += kTurnsOfACall * excess(&Work::turns);
  if (symptom == Symptom::kDisk) due += excess(&Work::writes);
  // A quota is renewed several times in a period, so a burst can use it up below the period's sum.
  const Duration needed = 3 * own.work.cpu.Reached(1, rule.latest) / 2 + usual(fellow.work.cpu);
  if (fellow.cpu_quota_us > 0 && needed > fellow.cpu_quota_us * 1us) {
    due += own.work.queued.Reached(1, rule.latest);
  }
  return due;
}

// How late a fellow is, or would soon be if it had more to do.
Duration LatenessOf(const Delays& fellow, const Rule& rule, Symptom symptom, const Delays& own) {
  const auto usual = [&](Symptom of) { return fellow.Reached(of, rule.fellow_count, rule.latest); };
  Duration core_wait = fellow.core_waits.Reached(rule.fellow_count, rule.latest);
  if (core_wait >= kNoSpareCore) {
    core_wait = std::max(core_wait, own.core_waits.Reached(rule.own_count, rule.latest));
  }
  return std::max({usual(symptom),
                   // Over twice as long too, since noisy fellows may all have a lull at once.
                   fellow.Reached(symptom, 2 * rule.fellow_count, 2 * rule.latest),
                   // Where all are starved, what is left of their other delays is noise.
                   usual(Symptom::kCpu), kTurnsOfWork * core_wait,
                   fellow.Saturated(rule.fellow_count, rule.latest) ? kBacklogDelay : 0s});
}

bool Meets(const Rule& rule, Symptom symptom, Duration floor, const Delays& own,
           std::span<const FellowDelays> fellows) {
  const Duration delay = own.Reached(symptom, rule.own_count, rule.latest);
  const size_t better = std::ranges::count_if(fellows, [&](const FellowDelays& fellow) {
    // While most nodes are opening logs, as at a start, a move only adds one more opening.
    if (!fellow || fellow->opens_logs) return false;
    const Duration beside = symptom == Symptom::kDisk ? DiskDelayBeside(*fellow, rule, own) : delay;
    const Duration fault = beside - DueToWork(rule, symptom, own, *fellow);
    const Duration bar = fault / rule.factor;
    // When noise sets in on all disks, their quiet past says nothing.
    if (symptom == Symptom::kDisk && HasTurnedNoisy(*fellow, bar, kFarSlower.latest)) return false;
    return fault >= floor && LatenessOf(*fellow, rule, symptom, own) < bar;
  });
  return delay >= floor && 2 * better >= fellows.size();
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

Duration LevelOf(Symptom symptom, const Delays& own) {
  return std::max(own.Reached(symptom, kFarSlower.own_count, kFarSlower.latest),
                  own.Reached(symptom, kFitfullySlower.own_count, kFitfullySlower.latest));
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
