#pragma once

// The parts of DirectoryState::Apply that change a log's Past.

#include "log/format/table_uses.h"

namespace harbor {

// These two take what a trim drops, and keep it if history or a pin needs it.
void RetireCheckpoints(DirectoryState& state, const Edit::Trim& trim, Loose& loose);
void RetireOldestSegment(DirectoryState& state, Loose& loose);

void ApplyForgetting(DirectoryState& state, const Forgetting& forgetting, Loose& loose);
void ApplyPinning(DirectoryState& state, const Pinning& pinning, Loose& loose);
void ApplyUnpinning(DirectoryState& state, const Unpinning& unpinning, Loose& loose);

}  // namespace harbor
