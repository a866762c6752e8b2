#pragma once

// Finding out what a log's previous owner left.

#include "log/directory/log_context.h"
#include "log/format/formats.h"

namespace harbor {

// Every log extent is sealed where it was found to end, with all of its holders, since the last
// writer's word is no proof that they still have their copies.
struct Inheritance {
  std::optional<Pointer> pointer;  // With the ends that were found. Empty for a new log.
  DirectoryState state;
  std::vector<Stripe> last_stripes;  // Of the last segment, if its final stripe is uncertain.
  bool last_is_unsure = false;       // That stripe is not known to bear the loss of m more disks.
  std::vector<Chunk> landed;         // What follows in the landing streams of its grant.
  Position landed_through = 0;       // So far those streams have an unsure stripe's entries too.
  std::vector<Holder> copies;        // Of the directory, and of the open and spare extents.
  CopyId last_extent;                // The later of those two.
};

// How far another cluster knows a log to have come here.
struct Recollection {
  std::string cluster;
  Position committed = 0;
  Position certain = 0;  // So much of that holds whatever a silent cluster may say later.
};

// Asks the clusters that a log with this directory ships to or from. Returns soon, even if none
// answers.
using AskPeers = std::function<Task<Recollection>(const DirectoryState&)>;

// Fences the directory and the log, and reads their tails. Never yields a log that ends before an
// entry which a holder, the directory, etcd or a peer knows to be committed: it waits, with
// `context.has_lost` set, until disks return or an operator accepts the loss. Throws kFenced.
Task<Inheritance> Inherit(LogContext& context, AskPeers ask_peers);

// Adds `extent` to the sealed segments, ending after these stripes.
void SealAfter(DirectoryState& state, Extent extent, std::span<const Stripe> stripes);

}  // namespace harbor
