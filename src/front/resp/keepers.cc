#include "front/resp/keepers.h"

#include <fmt/ranges.h>

#include "front/resp/reply.h"

namespace harbor::resp {

Keepers::Keepers(const ServedLog& log) {
  for (const Peer& peer : log.settings().peers) {
    if (copies_.size() < kMostPeers) copies_.push_back({peer.name, log.FilterAt(peer)});
  }
}

Keepers::Set Keepers::all() const { return ~(~Set() << copies_.size()); }

Keepers::Set Keepers::OfKey(BytesView key) const {
  Set set;
  for (size_t i = 0; i < copies_.size(); ++i) {
    set[i] = copies_[i].filter.Keeps(key);
  }
  return set;
}

Keepers::Set Keepers::Holding(const ServedLog& log, Position position) const {
  Set set;
  for (size_t i = 0; i < copies_.size(); ++i) {
    const Peer* peer = log.settings().FindPeer(copies_[i].peer);
    set[i] = peer != nullptr && log.Watermark(peer->name) >= position &&
             log.FilterAt(*peer).Covers(copies_[i].filter);
  }
  return set;
}

Keepers::Set Keepers::Excused(const ServedLog& log, Position position) const {
  Set set;
  for (size_t i = 0; i < copies_.size(); ++i) {
    const Peer* peer = log.settings().FindPeer(copies_[i].peer);
    set[i] = peer == nullptr || peer->paused || log.SeedReach(peer->name) >= position;
  }
  return set;
}

std::string Keepers::Names(Set set) const {
  std::vector<std::string_view> names;
  for (size_t i = 0; i < copies_.size(); ++i) {
    if (set[i]) names.push_back(copies_[i].peer);
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

void KeeperTally::NoteKey(BytesView key) {
  const Keepers::Set of_key = keepers_.OfKey(key);
  if ((need_.of_all & of_key).none()) {
    throw Abort(
        "NOREPLICAS no peer's filter keeps all the keys of this request, so none could confirm it");
  }
  need_.of_all &= of_key;
  need_.of_any |= of_key;
}

}  // namespace harbor::resp
