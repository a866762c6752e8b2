#include "cli/backup/promotions.h"

#include <ranges>

#include "log/format/step_back.h"

namespace harbor {
namespace {

// The entry at `widened_at` can have come only from the copy that was filtered before it.
Position ExactThrough(const Trail& trail, Position widened_at, const RoundSources& sources) {
  const auto last_of = [](const StoredPart& part) { return part.place.last.position; };
  const auto widening = std::ranges::lower_bound(trail.entries, widened_at, {}, last_of);
  // In an account from the former primary, no term begins there.
  const bool has_it = trail.history.TimesAt(widened_at).first == widened_at;
  if (widening == trail.entries.end() || !has_it) return UINT64_MAX;
  const auto is_of_that_copy = [&](const StoredPart& part) {
    return sources.at(part.round) == sources.at(widening->round);
  };
  if (std::ranges::any_of(trail.rows, is_of_that_copy)) return 0;
  const auto first = std::ranges::find_if(trail.entries, is_of_that_copy);
  return trail.Before(first - trail.entries.begin()).position;
}

// `entries[part]` begins the reign of the cluster that it was read from.
std::optional<Trail::Doubt> DoubtOfPromotion(const Trail& trail, size_t part,
                                             const RoundSources& sources) {
  const std::string& cluster = sources.at(trail.entries[part].round);
  const auto is_from_it = [&](const StoredPart& one) { return sources.at(one.round) == cluster; };
  const Applied before = trail.Before(part);
  const WallMs before_ms = trail.history.TimesAt(before.position).DateOf(before.time_ms);
  const auto is_earlier = [&](RoundId round) { return std::cmp_less(round.stamp, before_ms); };
  for (; part > 0 && is_from_it(trail.entries[part - 1]); --part) {
    // Until its promotion a filtered copy refused the chain. A stamp tells when a round began.
    const RoundId& round = trail.entries[part - 1].round;
    const RoundId& next = trail.entries[part].round;
    if (next != round && is_earlier(next.run == round.run ? next : round)) return std::nullopt;
  }
  if (part == 0 && std::ranges::all_of(trail.rows, is_from_it)) return std::nullopt;
  return Trail::Doubt{trail.Before(part).position, cluster};
}

}  // namespace

void JudgePromotions(Trail& trail, const BackupContents& contents, const RoundSources& sources) {
  const ChainId chain{trail.log, trail.chain.began};
  if (const auto widening = contents.widenings.find(chain); widening != contents.widenings.end()) {
    trail.exact_through = ExactThrough(trail, widening->second, sources);
  }
  for (size_t part = trail.entries.size(); part-- > 0;) {
    const Position before = trail.Before(part).position;
    const Term& term = trail.history.TimesAt(before + 1);
    if (ReignOf(term) == ReignOf(trail.history.TimesAt(before))) continue;
    if (contents.checked.contains({chain, term.stamp})) return;
    // A filtered copy ships the first entry of its reign to no cluster that has more keys.
    if (!term.tags.empty()) continue;
    if (auto doubt = DoubtOfPromotion(trail, part, sources)) trail.doubt = std::move(doubt);
  }
}

std::optional<std::string> DoubtAbout(const Trail& trail, Position position) {
  if (!trail.doubt || position <= trail.doubt->after) return std::nullopt;
  return fmt::format(
      "the backup went on from {0} after its promotion, and does not show whether {0} had a filter "
      "until then. Run `harbor backup run` once, which finds out. If {0} is gone and had no "
      "filter, "
      "restore with --unfiltered",
      trail.doubt->cluster);
}

}  // namespace harbor
