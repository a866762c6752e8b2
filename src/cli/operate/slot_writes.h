#pragma once

// A log that has trimmed some of its lost writes tells only what they left behind. Any of them may
// have written any keys of one slot, and its kept entries build on them. So all that it tells of a
// slot is one write. No I/O.

#include "cli/operate/replay.h"

namespace harbor {

struct SlotWrite {
  LostWrite whole;            // Takes the slot's keys from the fork straight to the log's end.
  std::vector<size_t> parts;  // The indexes of the writes that it stands for.
};

// `writes` are as in LostLog.
std::vector<SlotWrite> JoinBySlot(std::span<const LostWrite> writes);

}  // namespace harbor
