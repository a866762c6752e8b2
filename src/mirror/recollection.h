#pragma once

// A log whose holders have all restarted may have been shortened by disks that forgot. The clusters
// that it ships to or from can tell.

#include "log/owner/open_log.h"
#include "mirror/peer_link.h"

namespace harbor {

// Yields the last position that the asking cluster is known to have committed, or 0.
struct Recall {
  static constexpr std::string_view kMethod = "mirror.recall";
  using Reply = Position;

  Route route;
  std::string name;  // Of the asking cluster.
  bool is_standby = false;
  Position last = 0;  // Where the log seems to end.
  TermId term{};      // For a standby, that of `last`. For a primary, the one that it was writing.
  HARBOR_FIELDS(route, name, is_standby, last, term);
};

Task<Position> AnswerRecall(OpenLog& open_log, Recall request);

// Asks a primary's peers, or a standby's source. Gives up on them after a second.
Task<Recollection> AskPeersAbout(Cluster& cluster, LogId log, const DirectoryState& state);

}  // namespace harbor
