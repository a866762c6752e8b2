#pragma once

#include "cli/local/local_pair.h"

namespace harbor {

// Relays both sites' connections to the witness, each site's over a link of its own. Never returns.
// Both call one address, so it tells them apart by the process that has the caller's socket.
[[noreturn]] void ServeWitnessLinks(const LocalPair& pair);

}  // namespace harbor
