#pragma once

#include "node/host/log_host.h"

namespace harbor {

// Serves RewriteLog.
void ServeRewriting(RpcServer& server, LogHost& host);

}  // namespace harbor
