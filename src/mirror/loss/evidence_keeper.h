#pragma once

#include "log/owner/open_log.h"

namespace harbor {

// Stores what a log's owner has heard from one peer, for its heirs. See PeerEvidence.
//
// What is stored never shows a narrower filter than the peer's last answer did, by the time that
// anything is shipped on that answer, unless too few nodes are up to take a write. Shipping waits
// for the directory in no other case for more than a moment.
class EvidenceKeeper {
 public:
  EvidenceKeeper(OpenLog& open_log, const Peer& peer) : open_log_(open_log), peer_(peer) {}

  // The peer has said that it keeps `filter`, and holds the log through `held` and no further.
  Task<> NoteAnswer(Filter filter, Position held);
  // Stores the watermark, if that has risen. For when the peer falls silent, or the log is to move.
  Task<> StoreWatermark();
  // Stores the grant under which entries reduced to `filter` land, if that is news. Does not wait.
  void NoteGrant(const Grant& grant, const Filter& filter);

 private:
  // What is stored, or about to be.
  const PeerEvidence* Latest() const;
  bool IsStoring() const { return storing_ && !storing_->committed.ready(); }
  Task<> Store(Filter filter, Position confirmed);
  void Commit(const PeerEvidence& evidence);
  Task<> WaitAMoment();

  struct Storing {
    PeerEvidence evidence;
    Future<> committed;
  };

  OpenLog& open_log_;
  const Peer& peer_;
  std::optional<Storing> storing_;
};

}  // namespace harbor
