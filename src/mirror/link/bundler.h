#pragma once

#include "core/runtime/rpc.h"
#include "mirror/link/ship_rounds.h"
#include "mirror/wire/messages.h"

namespace harbor {

// Sends the batches that a node's logs have for one lander, at one moment, as one message with one
// receipt. See journal/shipping-by-node.md.
class Bundler {
 public:
  struct Parcel {
    Route route;
    LogId stream{};
    int64_t lag_ms = 0;
    LandingBatch batch;
    std::shared_ptr<uint64_t> bytes_sent;  // Gets the batch's share of an answered message.
  };

  // Both must outlive it.
  Bundler(Network& network, const ShipRounds& rounds) : network_(network), rounds_(rounds) {}

  // Sends once the loop has done all else that is due. Yields how long the lander held the batch,
  // once it has committed it. After an error it may or may not have. The batch has from 1 to
  // kMaxLandingBytes, and so has a message. Messages may overtake each other.
  Future<Duration> Send(const Callee& lander, Parcel parcel);
  Instant last_sent_at() const { return last_sent_at_; }

 private:
  struct Bundle {
    Callee lander;
    Land message;
    std::vector<LandingBatch> batches;
    std::vector<std::shared_ptr<uint64_t>> bytes_sent;  // For each batch, as is the next.
    std::vector<Future<Duration>> receipts;
    size_t bytes = 0;
  };

  Task<> SendNextTurn();
  Task<> Deliver(Bundle bundle);

  Network& network_;
  const ShipRounds& rounds_;
  std::vector<Bundle> waiting_;
  Instant last_sent_at_{};
  Scope scope_;
};

// Throws kCorrupt.
std::vector<LandingBatch> BatchesIn(const Land& message);

}  // namespace harbor
