#pragma once

// A log whose holders have all restarted may have been shortened by disks that forgot. The clusters
// that it ships to or from can tell.

#include "log/owner/open_log.h"
#include "mirror/link/peer_link.h"
#include "mirror/loss/lack_keeper.h"

namespace harbor {

// What one cluster knows of how far another has come.
struct Recalled {
  Reign reign;
  // If it ships to the asker: what that has confirmed, and of that, what it has trimmed since.
  Position confirmed = 0;
  Position trimmed = 0;
  // Its own log. A term's tags say through whom its first entry came.
  History history;
  Position last = 0;
  bool has_other_source = false;  // Which may have shipped the rest of a term.
  // The asker may have confirmed so much. Absent if it is not to wait for more from here.
  Added<Position> possible;
  HARBOR_FIELDS(reign, confirmed, trimmed, history, last, has_other_source, possible);
};

struct Recall {
  static constexpr std::string_view kMethod = "mirror.recall";
  using Reply = Recalled;

  Route route;
  std::string name;   // Of the asking cluster.
  Position last = 0;  // Where the log seems to end.
  TermId term{};      // Of `last`.

  void CheckSender(const Signer& caller) const { caller.RequireSpeaksFor(name); }
  HARBOR_FIELDS(route, name, last, term);
};

// From a standby whose source lacks some of its entries. A source that was put back to before it
// had that peer would never ask. A cluster that only receives may not send this.
struct OfferEvidence {
  static constexpr std::string_view kMethod = "mirror.evidence";
  using Reply = Empty;

  Route route;
  std::string name;  // Of the sender.
  Recalled own;

  void CheckSender(const Signer& caller) const { caller.RequireSpeaksFor(name); }
  HARBOR_FIELDS(route, name, own);
};

bool IsSource(const DirectoryState& state, const std::string& name);

// For a log that ends at `last`, and whose owner has heard from no peer.
Recalled RecallFromDirectory(const DirectoryState& state, Position last, const Recall& request);
Task<Recalled> AnswerRecall(OpenLog& open_log, Recall request, bool has_other_source);

// Stops a primary's log if the sender is none of its peers, but has entries that it has lost.
Task<Empty> WeighEvidence(OpenLog& open_log, OfferEvidence offer);

// For a takeover. Asks the log's peers, and a standby's source. Gives up after a second on those
// that show no sign of life, and leaves them to HeedLateWitnesses. No write waits for a standby,
// so that gives its source longer, counted from when its node `began` such takeovers.
Task<Recollection> AskPeersAbout(Cluster& cluster, PeerLinks& links, LogId log,
                                 const DirectoryState& state, Position last, Instant began);

// Stops the log if one that was not in reach then turns out to know of more. A primary asks those
// that are `forked`, and a standby asks all while nothing arrives. Never ends.
Task<> HeedLateWitnesses(OpenLog& open_log, PeerLinks& links, LackKeeper& lacks,
                         std::function<std::vector<Peer>()> forked);

// Asks a standby's source for as long as the log has arrears. Never ends.
Task<> SeeArrearsThrough(OpenLog& open_log, PeerLinks& links, LackKeeper& lacks);

}  // namespace harbor
