#pragma once

#include "mirror/link/peer_link.h"

namespace harbor {

// What a source knows of the landers of one log: which to prefer, and how long a receipt should
// take.
class Landers {
 public:
  Landers(PeerLink& link, const Peer& peer) : link_(link), peer_(peer) {}

  // Starts finding and connecting to those of these streams that it does not know.
  void Prepare(std::span<const LogId> streams);
  // The first of `streams`, leaving out `but`, that is known and has not just failed. One that was
  // late a moment ago comes last.
  std::optional<LogId> Choose(std::span<const LogId> streams, std::optional<LogId> but = {});

  void NoteReceipt(Duration round_trip);
  void NoteLate(LogId stream);
  void NoteFailure(LogId stream);

  // A batch with no receipt after this long is late.
  Duration Patience() const;
  // Whether a late batch may be sent to the other lander. Few may, since if all are late the cause
  // is the link, and more bytes would make it worse.
  bool SpendHedge();

 private:
  struct Known {
    Epoch epoch{};  // Of the lander that failed.
    Instant failed_until{};
  };

  Known& OfPresentLander(LogId stream);

  PeerLink& link_;
  const Peer& peer_;
  std::map<LogId, Known> known_;
  std::optional<Duration> round_trip_;  // Smoothed, as is the next.
  Duration deviation_{};
  double hedges_ = 0;  // Spent, and not yet earned back.
};

}  // namespace harbor
