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

// For each cluster that an agent has checked, the position from which it had the chain's keys.
std::map<uint64_t, Position> ShownWhole(const Trail& trail, const BackupContents& contents,
                                        const RoundSources& sources) {
  const ChainId chain{trail.log, trail.chain.began};
  std::map<uint64_t, Position> whole;
  if (const auto own = contents.whole.find(chain); own != contents.whole.end()) whole = own->second;
  whole[ClusterSum(sources.at(trail.rows.front().round))] = 0;
  // A copy inherits the widenings of all who were promoted before it.
  bool is_checked = false;
  for (size_t part = trail.entries.size(); part-- > 0;) {
    const Position before = trail.Before(part).position;
    const Term& term = trail.history.TimesAt(before + 1);
    if (ReignOf(term) == ReignOf(trail.history.TimesAt(before))) continue;
    is_checked |= contents.checked.contains({chain, term.stamp});
    if (is_checked) whole[ClusterSum(sources.at(trail.entries[part].round))] = 0;
  }
  return whole;
}

std::optional<Trail::Doubt> FirstDoubt(const Trail& trail, const BackupContents& contents,
                                       const RoundSources& sources) {
  if (trail.rows.front().level >= FormatLevel::kSafeguards) return std::nullopt;
  const std::map<uint64_t, Position> whole = ShownWhole(trail, contents, sources);
  const auto is_doubted = [&](const StoredPart& part, Position after) {
    if (part.level >= FormatLevel::kSafeguards) return false;
    if (sources.Led(part.round, ReignOf(trail.history.TimesAt(after)))) return false;
    const auto shown = whole.find(ClusterSum(sources.at(part.round)));
    return shown == whole.end() || after < shown->second;
  };
  for (const StoredPart& part : trail.rows) {
    if (is_doubted(part, trail.Before(0).position)) return Trail::Doubt{0, sources.at(part.round)};
  }
  for (size_t i = 0; i < trail.entries.size(); ++i) {
    const StoredPart& part = trail.entries[i];
    const Position after = trail.Before(i).position;
    if (is_doubted(part, after)) return Trail::Doubt{after, sources.at(part.round)};
  }
  return std::nullopt;
}

}  // namespace

// The terms of a base are tagged as from no cluster.
bool IsFromItsWriter(const Term& term) {
  return std::ranges::all_of(term.tags, [](ClusterId tag) { return tag == ClusterId{}; });
}

void RoundSources::Note(const BackupManifest& manifest) {
  names_[manifest.round] = manifest.source.name;
  std::vector<Reign>& reigns = reigns_[manifest.source.name];
  for (const ChainLink& link : std::views::values(manifest.links)) {
    for (const Term& term : link.terms) {
      if (!IsFromItsWriter(term) || Led(manifest.round, ReignOf(term))) continue;
      reigns.push_back(ReignOf(term));
    }
  }
}

bool RoundSources::Led(const RoundId& round, const Reign& reign) const {
  return std::ranges::count(reigns_.at(at(round)), reign) > 0;
}

void JudgePromotions(Trail& trail, const BackupContents& contents, const RoundSources& sources) {
  const ChainId chain{trail.log, trail.chain.began};
  if (const auto widening = contents.widenings.find(chain); widening != contents.widenings.end()) {
    trail.exact_through = ExactThrough(trail, widening->second, sources);
  }
  trail.doubt = FirstDoubt(trail, contents, sources);
}

std::optional<std::string> DoubtAbout(const Trail& trail, Position position) {
  if (!trail.doubt || position <= trail.doubt->after) return std::nullopt;
  return fmt::format(
      "the chain of log {1} that began with {2} went on from {0} before level 3, and does not show "
      "whether {0} had a filter. If it had none, run `harbor backup run` there once, or restore "
      "with --unfiltered",
      trail.doubt->cluster, Raw(trail.log), ManifestName(trail.chain.began));
}

}  // namespace harbor
