#pragma once

#include <map>

#include "mirror/wire/relay_messages.h"

namespace harbor {

// A base counts for this long after its `as_of_ms`. That outlasts a takeover, and bounds how long a
// relay that hears nothing of a loss or a promotion goes on answering.
constexpr Duration kRelayLapse = 5s;

// The watermarks that a relay works out from bases and receipts. No I/O.
//
// Invariant, which testkit/model/relayed_watermarks.pml checks: each is a base and the receipts
// that follow it without a gap, all of one grant. That grant was open after the base was true,
// since the base came with a receipt. So the peer's log keeps them when it revokes the grant.
class RelayTable {
 public:
  using Key = std::pair<LogId, ClusterId>;  // The second is the peer.
  struct Known {
    Position position = 0;
    Duration lag_at_most{};
  };

  // Receipts may be lost, repeated and in any order. `steady_ms` is the site's time at `now`.
  void Hear(ClusterId peer, const LandedRange& range, Instant now, WallMs steady_ms);
  // Knows nothing of the log until every base from before now has lapsed.
  void End(const Key& key, Instant now);
  // Empty unless its base is of these settings, which change with any role, peer or accepted loss.
  std::optional<Known> Find(const Key& key, uint64_t settings_version, Instant now) const;
  // Forgets what has lapsed, and yields the rest.
  std::vector<Key> Sweep(Instant now);

 private:
  struct Mark {
    bool ended = false;
    Instant as_of{};  // Of the latest base, or of the end.
    uint64_t settings_version = 0;
    GrantId grant;
    Position through = 0;
    std::map<Position, Position> beyond;  // The first and last of each range beyond a gap.

    bool HasLapsed(Instant now) const { return now >= as_of + kRelayLapse; }
    void Join(Position first, Position last);
  };

  void HearBase(const Key& key, GrantId grant, const RelayBase& base, Instant now, Duration age);

  std::map<Key, Mark> marks_;
};

}  // namespace harbor
