#pragma once

#include "log/state/entry.h"

namespace harbor {

// False for a heartbeat, and for a primary's own removal of keys that had expired.
bool IsClientsWrite(const Entry& entry);

}  // namespace harbor
