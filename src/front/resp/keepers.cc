#include "front/resp/keepers.h"

#include "front/resp/reply.h"

namespace harbor::resp {

Keepers::Keepers(const ServedLog& log) {
  for (const Peer& peer : log.settings().peers) {
    if (copies_.size() < Set().size()) copies_.push_back({peer.name, log.FilterAt(peer)});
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

void KeeperTally::NoteKey(BytesView key) {
  const Keepers::Set left = left_ & keepers_.OfKey(key);
  if (left.none()) {
    throw Abort(
        "NOREPLICAS no peer's filter keeps all the keys of this request, so none could confirm it");
  }
  left_ = left;
}

}  // namespace harbor::resp
