#pragma once

#include "mirror/loss/recollection.h"

namespace harbor {

// The questions of a node's takeovers to their peers. Two sites that start together ask each other,
// so a source answers as soon as it has found its end. Its standby can then open, and answer too.
class RecallDesk {
 public:
  RecallDesk(Cluster& cluster, PeerLinks& links) : cluster_(cluster), links_(links) {}

  // As AskPeersAbout.
  Task<Recollection> Ask(LogId log, const DirectoryState& state, Position last);

  // Nothing unless the log's takeover is asking. Its source gets nothing either, since the entries
  // that have only landed are yet to be collected.
  std::optional<Recalled> AnswerEarly(const Recall& request) const;

 private:
  struct Found {
    const DirectoryState* state;
    Position last;
  };

  Cluster& cluster_;
  PeerLinks& links_;
  std::map<LogId, std::weak_ptr<const Found>> asking_;
  std::optional<Instant> began_;  // When the first of the present takeovers asked.
  Instant last_asked_{};
};

}  // namespace harbor
