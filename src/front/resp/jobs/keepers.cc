#include "front/resp/jobs/keepers.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "front/resp/protocol/reply.h"

namespace harbor::resp {
namespace {

// A copy keeps its old filter until it is seeded again, so the settings alone tell nothing.
// One that may lead can end the era for all keys, and only its receipt shows that it has not.
Filter WidestFilterOf(const ServedLog& log, const Peer& peer) {
  if (!log.KnowsFilterOf(peer.name) || log.MayLead(peer.name)) return {};
  Filter widest = log.FilterAt(peer);
  if (peer.filter.Covers(widest)) return peer.filter;
  if (!widest.Covers(peer.filter)) {
    std::ranges::copy(peer.filter.prefixes, std::back_inserter(widest.prefixes));
  }
  return widest;
}

// One whose seed cannot end before `position` cannot be promoted without it either.
bool MustHold(const ServedLog& log, std::string_view peer, Position position) {
  return Awaits(log.settings(), peer) && (position == 0 || log.SeedReach(peer) < position);
}

}  // namespace

Keepers::Keepers(const ServedLog& log, bool counts_own) {
  for (const Peer& peer : log.settings().peers) {
    if (copies_.size() == kMostPeers) break;
    copies_.push_back({peer.name, log.FilterAt(peer), WidestFilterOf(log, peer)});
  }
  if (counts_own && copies_.size() < kMostPeers) copies_.push_back({log.settings().name});
}

Keepers::Set Keepers::all() const { return ~(~Set() << copies_.size()); }

Keepers::Need Keepers::OfKey(BytesView key) const {
  Need need;
  for (size_t i = 0; i < copies_.size(); ++i) {
    need.of_all[i] = copies_[i].filter.Keeps(key);
    need.of_any[i] = copies_[i].widest.Keeps(key);
  }
  return need;
}

Keepers::Receipts Keepers::Count(const ServedLog& log, Position position, uint64_t stale) const {
  Receipts receipts;
  for (const Peer& peer : log.settings().peers) {
    if (!MustHold(log, peer.name, position)) continue;
    const bool holds =
        log.Watermark(peer.name) >= position && log.LastReceiptFrom(peer.name) > stale;
    const auto copy = std::ranges::find(copies_, peer.name, &Copy::peer);
    // No need tells whether it depends on a peer that has been added or given more keys since.
    const bool is_foreseen = copy != copies_.end() && copy->widest.Covers(peer.filter) &&
                             copy->widest.Covers(log.FilterAt(peer));
    if (!is_foreseen && !holds) return {};
    if (copy == copies_.end()) continue;
    const bool counts = holds && log.FilterAt(peer).Covers(copy->filter);
    (counts ? receipts.holding : receipts.late).set(copy - copies_.begin());
  }
  return receipts;
}

std::string Keepers::Names(Set set) const {
  std::vector<std::string_view> names;
  for (size_t i = 0; i < copies_.size(); ++i) {
    if (set[i]) names.push_back(copies_[i].peer);
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

void KeeperTally::NoteKey(BytesView key) {
  const Keepers::Need of_key = keepers_.OfKey(key);
  if ((need_.of_all & of_key.of_all).none()) {
    throw Abort(
        "NOREPLICAS no peer's filter keeps all the keys of this request, so none could confirm it");
  }
  need_.of_all &= of_key.of_all;
  need_.of_any |= of_key.of_any;
}

}  // namespace harbor::resp
