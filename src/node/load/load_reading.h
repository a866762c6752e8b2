#pragma once

#include "node/core.h"
#include "node/host/log_host.h"
#include "node/load/messages.h"

namespace harbor {

LoadReading ReadLoad(const Surroundings& surroundings, const Member& self, LogHost& host);

}  // namespace harbor
