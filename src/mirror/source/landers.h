#pragma once

#include "log/commit/hedging.h"
#include "mirror/link/peer_link.h"

namespace harbor {

// What a source knows of the landers of one log: which to prefer, and how long a receipt should
// take.
class Landers {
 public:
  // Both must outlive it.
  Landers(PeerLink& link, const Peer& peer);

  // Starts finding and connecting to those of these streams that it does not know.
  void Prepare(std::span<const LogId> streams);
  // The first of `streams`, leaving out `but`, that is known and has not just failed. One that was
  // late a moment ago comes last.
  std::optional<LogId> Choose(std::span<const LogId> streams, std::optional<LogId> but = {});

  void NoteReceipt(Duration round_trip);
  void NoteLate(LogId stream);
  void NoteFailure(LogId stream);

  const HedgeTimer& timer() const { return timer_; }

 private:
  struct Known {
    Epoch epoch{};  // Of the lander that failed.
    Instant failed_until{};
  };

  Known& OfPresentLander(LogId stream);

  PeerLink& link_;
  const Peer& peer_;
  std::map<LogId, Known> known_;
  HedgeTimer timer_;
};

}  // namespace harbor
