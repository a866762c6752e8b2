#pragma once

#include "mirror/link/window.h"

namespace harbor {

// What one node has in flight to one peer, for all who ship from it. No I/O.
//
// Each sender may use what the others leave of the window, and always an equal part of it. So one
// whose batches are stuck holds up no other, and the sum stays within about twice the window.
// Sizes are those before compression.
class LinkWindow {
 public:
  // One sender's part. It must not outlive the window.
  class Share {
   public:
    // It never has much more than `most_bytes` in flight.
    Share(LinkWindow& link, size_t most_bytes);
    Share(const Share&) = delete;
    ~Share();

    // A sender may send while it has less than this in flight.
    size_t limit() const;
    // For a batch that leaves room for a second.
    size_t batch_bytes() const;
    void NoteSent(size_t bytes);
    struct Receipt {
      size_t bytes = 0;
      Duration on_link{};  // The round trip, less the time that the peer took to commit it.
      Duration whole_trip{};
      Duration lag{};
      uint64_t appended_bytes = 0;  // By the sender's log, since its last receipt.
    };
    void NoteReceipt(const Receipt& receipt);
    // If no sender has a receipt before all have stopped, the window begins narrow again.
    void NoteTimeout() { link_.has_timed_out_ = true; }

   private:
    void SetInFlight(size_t bytes);

    LinkWindow& link_;
    const size_t most_bytes_;
    size_t in_flight_ = 0;
  };

 private:
  std::optional<Window> window_;  // Set by the first share.
  size_t most_bytes_ = 0;         // Of all shares.
  size_t in_flight_ = 0;
  size_t senders_ = 0;  // That have any.
  uint64_t appended_bytes_ = 0;
  bool has_timed_out_ = false;  // Since the last receipt.
};

}  // namespace harbor
