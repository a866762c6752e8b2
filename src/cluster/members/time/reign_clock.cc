#include "cluster/members/time/reign_clock.h"

#include <algorithm>
#include <cstdlib>

namespace harbor {
namespace {

constexpr size_t kMostKnown = 32;

WallMs StampTime(const Reign& reign) {
  if (reign.stamp < Reign::kOrderedStamp) return 0;
  return static_cast<WallMs>((reign.stamp - Reign::kOrderedStamp) >> Reign::kRandomStampBits);
}

WallMs TimeNowBy(const ReignAge& age) { return StampTime(age.reign) + age.age_ms; }

const ReignAge* AgeToStampBy(const Reign& latest, std::span<const ReignAge> ages) {
  const ReignAge* age = FindAge(ages, latest);
  return age != nullptr || ages.empty() ? age : &ages.front();
}

void AddKnown(ReignAge& age, std::span<const Reign> others) {
  std::vector<Reign>& known = age.known;
  for (const Reign& other : others) {
    if (age.reign.Supersedes(other) && std::ranges::count(known, other) == 0) {
      known.push_back(other);
    }
  }
  std::ranges::sort(known, {}, &Reign::Rank);
  if (known.size() > kMostKnown) known.erase(known.begin(), known.end() - kMostKnown);
}

}  // namespace

std::vector<ReignAge> AgesOf(const Settings& settings, const SiteTime& now) {
  std::vector<ReignAge> ages;
  if (!settings.reign_starts) return ages;
  for (const ReignStart& start : *settings.reign_starts) {
    if (start.then.reign.founder != settings.founder()) continue;
    ReignAge& age = ages.emplace_back(start.then);
    age.age_ms += std::max<int64_t>(now.steady_ms - start.steady_ms, 0);
    if (!start.base.IsSameAs(now.base)) ++age.guesses;
  }
  std::ranges::sort(ages, std::greater(), [](const ReignAge& age) { return age.reign.Rank(); });
  return ages;
}

const ReignAge* FindAge(std::span<const ReignAge> ages, const Reign& reign) {
  const auto found = std::ranges::find(ages, reign, &ReignAge::reign);
  return found == ages.end() ? nullptr : &*found;
}

void StoreAge(Settings& settings, const ReignAge& age, const SiteTime& now) {
  if (!settings.reign_starts) settings.reign_starts.emplace();
  std::erase_if(*settings.reign_starts,
                [&](const ReignStart& start) { return start.then.reign == age.reign; });
  settings.reign_starts->push_back({age, now.steady_ms, now.base});
}

void ForgetAgesExcept(Settings& settings, const Reign& one, const Reign& other) {
  if (!settings.reign_starts) return;
  std::erase_if(*settings.reign_starts, [&](const ReignStart& start) {
    return start.then.reign != one && start.then.reign != other;
  });
}

ReignAge AgeByDate(const Reign& reign, WallMs date_ms) {
  return {.reign = reign,
          .measured_from = reign.stamp,
          .age_ms = std::max<int64_t>(date_ms - StampTime(reign), 0)};
}

bool IsBetter(const ReignAge& heard, Duration slack, bool is_from_source, const ReignAge* own) {
  if (own == nullptr) return true;
  if (heard.guesses != own->guesses) return heard.guesses < own->guesses;
  // Steady clocks drift apart, and two sites guess differently. What counts is that all agree.
  return is_from_source && std::abs(heard.age_ms - own->age_ms) > kClockToleranceMs + slack / 1ms;
}

WallMs StampTimeAfter(const Reign& latest, std::span<const ReignAge> ages, WallMs date_ms) {
  const ReignAge* age = AgeToStampBy(latest, ages);
  return age != nullptr ? TimeNowBy(*age) : date_ms;
}

ReignAge AgeOfNew(const Reign& reign, const Reign& latest, std::span<const ReignAge> ages,
                  std::span<const Reign> seen) {
  const ReignAge* basis = AgeToStampBy(latest, ages);
  // The stamp may have been raised above another.
  const bool is_measured = basis != nullptr && basis->guesses == 0 &&
                           StampTime(reign) <= TimeNowBy(*basis) + kClockToleranceMs;
  ReignAge fresh{.reign = reign, .measured_from = is_measured ? basis->measured_from : reign.stamp};
  AddKnown(fresh, {&latest, 1});
  AddKnown(fresh, seen);
  for (const ReignAge& age : ages) {
    AddKnown(fresh, {&age.reign, 1});
    AddKnown(fresh, age.known);
  }
  return fresh;
}

bool IsRival(const ReignAge& winner, const Reign& other) {
  if (!winner.reign.Supersedes(other) || std::ranges::count(winner.known, other) > 0) return false;
  // Of those from before its record, only the era can tell.
  return other.era >= winner.reign.era ||
         (!winner.known.empty() && other.Supersedes(winner.known.front()));
}

void NoteKnown(Settings& settings, const Reign& reign, std::span<const Reign> others) {
  if (!settings.reign_starts) return;
  for (ReignStart& start : *settings.reign_starts) {
    if (start.then.reign == reign) AddKnown(start.then, others);
  }
}

}  // namespace harbor
