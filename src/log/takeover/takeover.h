#pragma once

#include "log/takeover/inheritance.h"
#include "log/takeover/opening.h"

namespace harbor {

// Makes a claimed log this epoch's, or creates one that was never written. Its steps:
//
//   search.h, landed_tail.h    Fence the directory, the log and its streams, and find their ends.
//   inheritance.h, decision.h  Weigh that against what is known to be committed, and the consent.
//   witnesses.h                Rule out that etcd's pointer is stale.
//   opening.h                  Record the end, and make the log writable or read-only.
//
// The log's standing says what it is waiting for. Throws kFenced, and kUnavailable if nodes go away
// meanwhile. One that expects to write calls `on_found` before the last step.
Task<TakenOver> TakeOver(LogContext& context, AskPeers ask_peers = {},
                         std::function<void(const Inheritance&)> on_found = {});

// Of a takeover that has moved the pointer, but has committed nothing yet: the pointer with the
// ends of its extents, for when it goes no further. Otherwise empty.
std::optional<Pointer> EndsOfUnfinishedTakeover(const LogContext& context);

// Those of the nodes that are up.
std::set<Incarnation> LiveProcesses(const View& view);

}  // namespace harbor
