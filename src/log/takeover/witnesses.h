#pragma once

// etcd's pointer is not the last word on a log: etcd may have been restored from a backup, or
// rebuilt while the newest disks were off. A directory that was once in use, and that the log does
// not descend from, is a witness to that. It stops the log, whenever it turns up.

#include "log/takeover/inheritance.h"
#include "storage/blocks/messages.h"

namespace harbor {

// As Inherit, but waits for the nodes that may have a witness, and for an operator if the pointer
// is in doubt. Throws kNotOwner once it has put it in doubt.
Task<Inheritance> InheritUnlessInDoubt(LogContext& context, Intent intent, AskPeers ask_peers);

// Whether the copies on `node` that an open log with this state does not need are garbage. Stops
// the log if one is a witness.
Task<bool> VetCopies(LogContext& context, const DirectoryState& state, NodeId node,
                     const CopyList& list);

// Vets what the nodes that join report. See log/takeover/newcomers.h.
Task<> VetNewcomers(LogContext& context, const DirectoryState& state);

// Notes the doubt in a log's pointer, where every later owner finds it, and ends its owner's claim.
// Throws kFenced if that is not of `epoch`, and etcd's errors.
Task<> RecordDoubt(Cluster& cluster, LogId log, Pointer::Doubt doubt,
                   std::optional<Epoch> epoch = {});

// The same for the owner, which closes the log whatever etcd says.
Task<> StopLog(LogContext& context, Pointer::Doubt doubt);

}  // namespace harbor
