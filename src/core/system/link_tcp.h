#pragma once

// How TCP fares on the link to each peer. Each loop's thread keeps its own, as with CallCounts.

#include <map>
#include <string>

#include "core/base/types.h"

namespace harbor {

// Passes any tunnel that carries IPv6, whose packets may have 1,280 bytes.
constexpr int kSmallSegmentBytes = 1024;

struct LinkTcp {
  uint64_t retransmitted_packets = 0;
  bool lacks_bbr = false;  // The host refused it for the latest connection.
  // Those that are open, and keep to kSmallSegmentBytes.
  size_t small_connections = 0;
  Duration round_trip{};  // Of the last dial that was answered.
  Instant next_timing{};  // When a dial that is given up may again be kept, to learn that.

  // A connection stalled on a larger packet than any that it had delivered. A path that drops large
  // packets and says nothing does that to each one, and a cut only by chance.
  void NoteStallOnLargePacket(Instant now) {
    if (last_stall_ > now - kStallCountsFor) small_until_ = now + kSmallFor;
    last_stall_ = now;
  }
  // For a new connection.
  bool NeedsSmallPackets(Instant now) const { return small_connections > 0 || now < small_until_; }

 private:
  static constexpr Duration kStallCountsFor = 15s;
  static constexpr Duration kSmallFor = 1min;

  Instant last_stall_ = Instant::min();
  Instant small_until_ = Instant::min();
};

// By the peer's name.
inline std::map<std::string, LinkTcp>& LinkTcps() {
  static thread_local std::map<std::string, LinkTcp> links;
  return links;
}

}  // namespace harbor
