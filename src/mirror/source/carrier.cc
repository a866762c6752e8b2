#include "mirror/source/carrier.h"

namespace harbor {

Carrier::Carrier(Cluster& cluster, PeerLinks& links, Duration patience, Tell tell_self)
    : cluster_(cluster), links_(links), patience_(patience), tell_self_(std::move(tell_self)) {
  scope_.Spawn(ShipOverdue());
}

const Peer* Carrier::PeerOf(const Waybill& bill) const {
  const std::vector<Peer>& peers = cluster_.settings().peers;
  const auto found = std::ranges::find(peers, bill.to, &Peer::id);
  return found != peers.end() ? &*found : nullptr;
}

bool Carrier::Take(NodeId owner, const NewPiece& batch, Round round) {
  bool ships = false;
  for (const Waybill& bill : *batch.waybills) {
    if (const Peer* peer = PeerOf(bill)) {
      links_.To(*peer).landers().Prepare(*peer, bill.streams);
      if (!bill.owner_has_shipped) links_.To(*peer).rounds().Skip(round);
    }
    Load load{owner, batch.piece, bill, Now() + patience_};
    if (!bill.owner_has_shipped) {
      scope_.Spawn(Ship(std::move(load)));
      ships = true;
      continue;
    }
    if (kept_.empty()) kept_more_.Notify();
    std::deque<Load>& kept = kept_[{batch.piece.log, bill.to}];
    std::erase_if(kept,
                  [&](const Load& one) { return one.piece.chunk.last <= *bill.owner_has_shipped; });
    kept.push_back(std::move(load));
  }
  return ships;
}

Task<> Carrier::Ship(Load load) {
  const auto& [owner, piece, bill, due] = load;
  Deliveries::One delivery{piece.log,  piece.grant.epoch, bill.to,
                           bill.grant, piece.chunk.first, piece.chunk.last};
  const Peer* peer = PeerOf(bill);
  if (peer != nullptr && links_.To(*peer).landers().CanTake(piece.log, bill.streams)) {
    Landers::Request request{
        .parcel = {.route = {piece.log, cluster_.settings().id, bill.to},
                   .batch = {piece.log, bill.grant, bill.term, std::move(load.piece.chunk)},
                   .bytes_sent = bytes_sent_},
        .streams = bill.streams};
    auto on_link = co_await Try(links_.To(*peer).landers().Land(std::move(request)));
    if (on_link.ok()) delivery.on_link_us = *on_link / 1us;
  }
  if (bill.owner_has_shipped) co_return;
  const bool is_first = untold_.empty();
  untold_[owner].batches.push_back(delivery);
  if (is_first) scope_.Spawn(TellOwnersNextTurn());
}

Task<> Carrier::TellOwnersNextTurn() {
  co_await NextTurn();
  for (const auto& [owner, deliveries] : std::exchange(untold_, {})) {
    if (owner == cluster_.self()) {
      tell_self_(deliveries);
    } else {
      // A call is sent at once. If it is lost, the owner ships those batches itself.
      std::ignore = cluster_.Call(owner, deliveries, {Priority::kCommit});
    }
  }
}

// An owner that is late with one batch is late with those that follow.
Task<> Carrier::ShipOverdue() {
  while (true) {
    Instant next = kNever;
    for (auto kept = kept_.begin(); kept != kept_.end();) {
      if (const Instant due = kept->second.front().due; Now() < due) {
        next = std::min(next, due);
        ++kept;
        continue;
      }
      for (Load& load : kept->second) {
        scope_.Spawn(Ship(std::move(load)));
      }
      kept = kept_.erase(kept);
    }
    co_await kept_more_.Wait(next);
  }
}

}  // namespace harbor
