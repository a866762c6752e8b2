#pragma once

// A client scans the nodes of its slot map one by one, while logs move between them. So a node's
// SCAN also covers the logs that have left it within the hour.
//
// Invariant: a log's record in etcd names every node that it has named as the owner within the last
// hour, or else says that those are unknown. It does so in the transaction that changes the owner.
// A map names addresses, so a node's record likewise names those that it has had within the hour.

#include "cluster/members/records/view.h"
#include "core/runtime/poll.h"

namespace harbor {

// In these, revisions up to `hour_old` are known to be an hour old.

// The record that is to replace the view's.
Owner NextOwner(const View& view, LogId log, NodeId node, Epoch epoch,
                MetaStore::Revision hour_old);

// Whether a slot map of the last hour may name the node for the log. The view must be current.
Truth WasShownFor(const View& view, LogId log, NodeId node, MetaStore::Revision hour_old);

// For the record with which a node joins, in the place of the view's.
void NoteFormerAddresses(const View& view, Member& record, MetaStore::Revision hour_old);

// The record of a log that begins now.
Owner FirstOwner(const Settings& settings, NodeId node, Epoch epoch);

}  // namespace harbor
