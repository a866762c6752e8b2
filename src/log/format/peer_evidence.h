#pragma once

// What a log stores about confirmations, so that it outlives the log's owner.

#include "cluster/members/records/awaited.h"
#include "log/format/grant.h"
#include "log/format/past.h"

namespace harbor {

// The grant that a source last used, so that its heir can land entries before the peer's owner of
// the log answers. No watermark rests on it.
struct UsedGrant {
  Grant grant;
  uint64_t settings_version = 0;  // Of the source. It counts under no other.

  bool operator==(const UsedGrant&) const = default;
  HARBOR_FIELDS(grant, settings_version);
};

// What a source has heard from one peer. It may make a reply wait, or a loss known, but it never
// confirms a write.
struct PeerEvidence {
  ClusterId peer{};
  uint64_t era = 0;  // Of the source. It counts in no other.
  Filter filter;     // Of the peer's copy.
  LogPoint once_confirmed;
  Added<UsedGrant> used;  // Invariant: that grant is for entries reduced to `filter`.

  HARBOR_FIELDS(peer, era, filter, once_confirmed, used);
};

// A standby's log has every confirmed write once it holds `end`, for as long as it stays awaited.
struct CatchUpGoal {
  Ruling since;  // When it began to be awaited.
  LogPoint end;  // Of the primary's log, at some time after that.

  HARBOR_FIELDS(since, end);
};

}  // namespace harbor
