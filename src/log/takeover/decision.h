#pragma once

// What a takeover does with what it has found. No I/O.

#include "log/directory/accepted_loss.h"
#include "log/format/formats.h"

namespace harbor {

// What one search has shown of a log.
struct Evidence {
  bool has_directory = false;
  bool bears_given_up = false;  // It can go on without the sealed extents that a consent names.
  bool lacks_stripe = false;    // A committed one, of its own or of a stream, does not decode.
  bool has_checkpoint = false;  // At or before the end of its own extents.
  Position end = 0;             // With the entries that follow in its streams.
  Position mark = 0;            // The furthest that anything within reach knows it to have come.
};

enum class Finding : uint8_t {
  kWhole,        // It has all that is known to be committed.
  kShort,        // It does not, but its state can be built again from what is left.
  kTooLittle,    // Not even that.
  kDoubted,      // Its pointer may miss later writes.
  kUnnamed,      // The same, and it names no directory.
  kOldEtcd,      // Its pointer is from a backup, so nothing is lost.
  kNeverSeeded,  // It is to be a primary, but was never filled.
};

enum class Decision : uint8_t {
  kKeep,          // Go on with what there is.
  kCutBack,       // Build its state again, as far as its entries go.
  kEmpty,         // Start again with no entries.
  kAskForTail,    // Wait for disks to return, or for `accept-loss`.
  kAskForAll,     // The same, with `--empty`.
  kAskToRecover,  // Wait for `recover`.
};

Finding Examine(const Evidence& evidence);
// Of a pointer that is in doubt.
Finding Examine(const Pointer& pointer);

// Nothing that may have been committed is dropped without consent, and no key that could be kept
// without consent to lose the whole log.
Decision Decide(Finding finding, AcceptedLoss consent);

inline bool Waits(Decision decision) { return decision >= Decision::kAskForTail; }
// The consent that a decision waits for, if any.
AcceptedLoss RemedyFor(Decision decision);

}  // namespace harbor
