#pragma once

// Deciding whether what a log's previous owner left is all that was committed.

#include "log/takeover/search.h"

namespace harbor {

// How far another cluster knows a log to have come here.
struct Recollection {
  std::string cluster;
  Position committed = 0;
  Position certain = 0;  // So much of that holds whatever a silent cluster may say later.
  // Its source cannot rule out that it has confirmed so much. kOwesUnknown if that is silent.
  Position possible = 0;
};

// Asks the clusters that a log with this directory and this end ships to or from. Returns soon,
// even if none answers.
using AskPeers = std::function<Task<Recollection>(const DirectoryState&, Position)>;

// Searches the log's extents and streams. Never yields a log that ends before an entry which a
// holder, the directory, etcd or a peer knows to be committed: it stands as lost until disks return
// or an operator accepts the loss. Throws kFenced. `ancestors`, if given, is set
// as soon as the directory is read, before any wait for streams.
Task<Inheritance> Inherit(LogContext& context, Intent intent, AskPeers ask_peers, LossGate& gate,
                          Lineage* ancestors = nullptr);

}  // namespace harbor
