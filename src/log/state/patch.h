#pragma once

// A patch changes a string's row without holding all of it. It is a run of steps:
//
//   step  deadline, size, offset, sized bytes
//
// A step pads the string with zeros up to `size`, writes the bytes at `offset` and sets the expiry.
// None of that depends on what the string held, so steps may be replayed over a row that has them.
// A row that does not exist stays so.

#include "log/state/entry.h"

namespace harbor {

// A string up to this size is shipped whole when part of it changes, which spares each site's
// flush a read.
constexpr size_t kMaxWholeStringBytes = 256;

// Appends the step for this effect, up to its bytes, which are the effect's value.
void AppendStepHead(Bytes& patch, const Effect& effect);

// Appends `later`, and now and then condenses the whole.
void ExtendPatch(Bytes& patch, BytesView later);
// The same change in the fewest steps.
Bytes Condensed(BytesView patch);
// The size to which it pads a string.
size_t PatchedSize(BytesView patch);

void ApplyPatch(BytesView patch, Bytes& row_value);

}  // namespace harbor
