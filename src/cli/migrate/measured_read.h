#pragma once

// No command tells the size of a collection's next elements. But Redis evicts only between
// commands, so a script can read them, and send only their size if they are too large.

#include "cli/load/client.h"

namespace harbor::migrate {

// `read` names its key first, and yields an array. The result yields the same, or the size of that
// as an integer if it is over `most_bytes`.
load::Command Measured(const load::Command& read, size_t most_bytes);

}  // namespace harbor::migrate
