#pragma once

// One look at what a log's previous owner left in its own extents.

#include "log/directory/log_context.h"
#include "log/format/directory_state.h"
#include "log/format/formats.h"
#include "log/takeover/loss_gate.h"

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
  bool streams_write = true;         // So their ends are in directories of their own epochs.
  std::vector<Holder> copies;        // Of the directory, and of the open and spare extents.
  CopyId last_extent;                // The later of those two.
  // Processes that ran throughout vouch that this is all that was committed, and that no other heir
  // has gone on from it. A site that was put back, or cloned, has none that can.
  bool is_unbroken = false;

  // With the entries that have landed.
  Position end() const { return landed.empty() ? state.SealedEnd().position : landed.back().last; }
};

// An heir that can write stores the last stripe again. One that cannot must learn how safe it is.
enum class Intent : uint8_t { kWrite, kReadOnly };

struct Searched {
  Inheritance found;
  bool has_directory = false;  // At least its snapshot is left.
  bool vouched = true;         // Holders that ran throughout vouch for every end.
  bool gave_up = false;        // On a committed stripe, with the operator's consent.
};

// Fences the directory and then the open and spare extents, and reads them. Waits for as long as it
// cannot tell where one ends, and says so in the log's standing. Throws kFenced.
Task<Searched> SearchExtents(LogContext& context, Intent intent, LossGate& gate);

// Says in the log's standing that these nodes may have a stripe.
void NoteAwaitedHolders(LogContext& context, std::vector<NodeId> nodes);

}  // namespace harbor
