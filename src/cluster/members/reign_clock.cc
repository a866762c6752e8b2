#include "cluster/members/reign_clock.h"

#include <algorithm>
#include <cstdlib>

namespace harbor {
namespace {

WallMs StampTime(const Reign& reign) {
  if (reign.stamp < Reign::kOrderedStamp) return 0;
  return static_cast<WallMs>((reign.stamp - Reign::kOrderedStamp) >> Reign::kRandomStampBits);
}

WallMs TimeNowBy(const ReignAge& age) { return StampTime(age.reign) + age.age_ms; }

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
  if (settings.level < FormatLevel::kSafeguards) return;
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
  // Nothing tells which reigns its cluster knew of, so it passes for having known all below it.
  return {.reign = reign,
          .after = reign,
          .has_guessed_stamp = true,
          .age_ms = std::max<int64_t>(date_ms - StampTime(reign), 0)};
}

bool IsBetter(const ReignAge& heard, Duration slack, bool is_from_source, const ReignAge* own) {
  if (own == nullptr) return true;
  if (heard.guesses != own->guesses) return heard.guesses < own->guesses;
  // Steady clocks drift apart, and two sites guess differently. What counts is that all agree.
  return is_from_source && std::abs(heard.age_ms - own->age_ms) > kClockToleranceMs + slack / 1ms;
}

WallMs StampTimeAfter(const Reign& latest, std::span<const ReignAge> ages, WallMs date_ms) {
  if (const ReignAge* age = FindAge(ages, latest)) return TimeNowBy(*age);
  return ages.empty() ? date_ms : TimeNowBy(ages.front());
}

ReignAge AgeOfNew(const Reign& reign, const Reign& latest, std::span<const ReignAge> ages) {
  const ReignAge* before = FindAge(ages, latest);
  return {.reign = reign,
          .after = latest,
          .has_guessed_stamp = before == nullptr || before->guesses > 0};
}

bool IsMisordered(const ReignAge& winner, const ReignAge& loser, Duration slack) {
  const bool was_unknown =
      loser.reign.era >= winner.reign.era || loser.reign.Supersedes(winner.after);
  if (!winner.reign.Supersedes(loser.reign) || !was_unknown) return false;
  if (!winner.has_guessed_stamp && !loser.has_guessed_stamp) return false;
  // It has booted with clocks from before its own promotion, so they are known to be wrong.
  if (loser.guesses > 0 && loser.age_ms == 0) return false;
  const int64_t margin_ms = kClockToleranceMs + (slack + DriftIn(1ms * winner.age_ms)) / 1ms;
  if (winner.age_ms > loser.age_ms + margin_ms) return true;
  // A boot that put its clocks right has hidden its age, but its stamp is still to come.
  return winner.guesses > 0 && StampTime(winner.reign) > TimeNowBy(loser) + margin_ms;
}

}  // namespace harbor
