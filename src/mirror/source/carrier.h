#pragma once

#include "log/commit/collection.h"
#include "mirror/link/peer_link.h"

namespace harbor {

// Ships the batches that this node's landers have committed with a waybill.
class Carrier {
 public:
  using Tell = std::function<void(const Deliveries&)>;

  // `tell_self` is for the logs of this node. A batch that its owner means to ship is kept for
  // `patience`.
  Carrier(Cluster& cluster, PeerLinks& links, Duration patience, Tell tell_self);

  // The lander has confirmed the batch to `owner`, or is about to. Yields whether any of it is
  // being sent now.
  bool Take(NodeId owner, const NewPiece& batch, Round round);

 private:
  struct Load {
    NodeId owner{};
    Piece piece;
    Waybill bill;
    Instant due{};
  };

  const Peer* PeerOf(const Waybill& bill) const;
  Task<> Ship(Load load);
  Task<> TellOwnersNextTurn();
  Task<> ShipOverdue();

  Cluster& cluster_;
  PeerLinks& links_;
  const Duration patience_;
  const Tell tell_self_;
  std::map<std::pair<LogId, ClusterId>, std::deque<Load>> kept_;
  std::map<NodeId, Deliveries> untold_;
  const std::shared_ptr<uint64_t> bytes_sent_ = std::make_shared<uint64_t>();
  Signal kept_more_;
  Scope scope_;
};

}  // namespace harbor
