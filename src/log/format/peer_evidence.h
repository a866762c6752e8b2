#pragma once

// What a log stores about confirmations, so that it outlives the log's owner.

#include "cluster/members/records/awaited.h"
#include "log/format/past.h"

namespace harbor {

// What a source has heard from one peer. It may make a reply wait, or a loss known, but it never
// confirms a write.
struct PeerEvidence {
  ClusterId peer{};
  uint64_t era = 0;  // Of the source. It counts in no other.
  Filter filter;     // Of the peer's copy.
  LogPoint once_confirmed;

  HARBOR_FIELDS(peer, era, filter, once_confirmed);
};

// A standby's log has every confirmed write once it holds `end`, for as long as it stays awaited.
struct CatchUpGoal {
  Ruling since;  // When it began to be awaited.
  LogPoint end;  // Of the primary's log, at some time after that.

  HARBOR_FIELDS(since, end);
};

}  // namespace harbor
