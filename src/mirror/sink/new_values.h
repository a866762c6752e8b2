#pragma once

// A full standby takes the entries that a full primary would have taken: those that store no new
// value. A change of a short string's expiry is logged as the whole string, so only the rows tell
// it from a new value. That of a long string counts as one, since its flush stores the string
// again.

#include "log/state/engine.h"

namespace harbor {

// Whether the first value in these entries is such a string.
bool FirstValueMayBeHeld(BytesView entries);

// How many entries come before the first with a value that `rows` lack. Blocks, and throws, as
// reading those does.
size_t CountBeforeNewValue(BytesView entries, const Snapshot& rows);

}  // namespace harbor
