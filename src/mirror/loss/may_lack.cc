#include "mirror/loss/may_lack.h"

#include <algorithm>

namespace harbor {
namespace {

bool HasReachedGoal(const FilledLog& log) {
  const auto [position, term] = log.goal->end;
  const bool is_long_past = log.history.At(position) == nullptr;
  return log.last >= position && (is_long_past || log.history.Has(position, term));
}

std::string NotCaughtUp() {
  return "it has not caught up since it was added, resumed or given a new primary, or lost "
         "entries, or its primary is below level 3";
}

// As after a restore from a backup. No other cluster can then have confirmed anything.
bool HasOnlyOwnWrites(const Settings& own) {
  return own.leader == own.name || (own.founder() == own.id && own.primaries.empty());
}

}  // namespace

std::string WhyMayLack(const Settings& own, const std::optional<AwaitedPeers>& word,
                       const FilledLog& log) {
  if (log.told.AppliesTo(log.reign, log.last)) {
    return fmt::format("log {} had confirmed position {} and now ends at {}", Raw(log.id),
                       log.told.confirmed, log.last);
  }
  const auto is_past = [&](const Ruling& ruling) { return own.followed.Supersedes(ruling.reign); };
  const bool has_goal = log.goal && !is_past(log.goal->since);
  if (has_goal && !HasReachedGoal(log)) return NotCaughtUp();
  const bool is_deposed = own.role.Is<roles::Deposed>();
  if (is_deposed && own.leader == own.name && own.followed.Supersedes(own.role.reserved())) {
    return "another cluster was promoted too, and may have been the later";
  }
  // A goal comes only from a primary that awaits this cluster, and may overtake its word.
  if (has_goal && (!word || log.goal->since.IsAfter(word->ruled))) return "";
  const Ruling held{log.reign};
  if (word ? is_past(word->ruled) : is_deposed && is_past(held)) {
    return "its latest primary has not been heard to wait for it";
  }
  if (!word) return HasOnlyOwnWrites(own) ? "" : "no primary has been heard to wait for it";
  if (word->primary == own.name) return "";
  // The word of one successor says nothing of what a rival has confirmed.
  const auto may_be_rival = [&](const Peer& peer) { return peer.name != word->primary; };
  if (is_deposed && is_past(held) && std::ranges::any_of(own.peers, may_be_rival)) {
    return fmt::format(
        "it has nothing from {}, and another of its peers may have been promoted too",
        word->primary);
  }
  const AwaitedPeers::Entry* entry = word->Find(own.name, own.id);
  if (entry == nullptr) {
    return fmt::format("it was no peer of {}: it was removed, or was fed only by a standby",
                       word->primary);
  }
  if (!entry->since) return fmt::format("{} had paused it", word->primary);
  const bool is_met = entry->since->version == 0 || (has_goal && log.goal->since == entry->since);
  return is_met ? "" : NotCaughtUp();
}

}  // namespace harbor
